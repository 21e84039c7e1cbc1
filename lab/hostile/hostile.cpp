#include "lab/hostile/hostile.h"

#include "lab/hostile/liars.h"
#include "lab/hostile/polluters.h"
#include "lab/hostile/takers.h"

namespace mixcast::lab {
namespace {

std::shared_ptr<Conduct> conduct_of(Behavior behavior, int member, Random random) {
  switch (behavior) {
    case Behavior::kLiar:
      return std::make_shared<Liar>();
    case Behavior::kSteadyPolluter:
    case Behavior::kReturningPolluter:
      return std::make_shared<Polluter>(Polluter::Habit{}, random);
    case Behavior::kFitfulPolluter:
      return std::make_shared<Polluter>(Polluter::Habit{.share = 0.01}, random);
    case Behavior::kEarlyPolluter:
      return std::make_shared<Polluter>(Polluter::Habit{.only_deniable = true}, random);
    case Behavior::kHeaderForger:
      return std::make_shared<HeaderForger>(random);
    case Behavior::kBoaster:
      return std::make_shared<Boaster>();
    case Behavior::kAdvertForger:
      return std::make_shared<AdvertForger>(random);
    case Behavior::kGlutton:
    case Behavior::kReturningGlutton:
      return std::make_shared<Glutton>();
    case Behavior::kFalseWitness:
      return std::make_shared<FalseWitness>(random);
    case Behavior::kSquatter:
      return std::make_shared<Squatter>();
    case Behavior::kImpostor:
      return std::make_shared<Impostor>();
    case Behavior::kSlyGlutton:
      return std::make_shared<SlyGlutton>();
    case Behavior::kSilentGlutton:
      return std::make_shared<SilentGlutton>();
    case Behavior::kAccomplice:
      return std::make_shared<Accomplice>(member);
    case Behavior::kClique:
      return std::make_shared<Clique>(member);
    case Behavior::kSlanderer:
      return std::make_shared<Slanderer>();
    case Behavior::kAlarmist:
      return std::make_shared<Alarmist>();
    default:
      return nullptr;
  }
}

}  // namespace

Behavior particular(Behavior behavior, Random& random) {
  constexpr std::array kPolluters{Behavior::kSteadyPolluter, Behavior::kFitfulPolluter,
                                  Behavior::kEarlyPolluter, Behavior::kReturningPolluter,
                                  Behavior::kHeaderForger};
  return behavior == Behavior::kPolluter ? kPolluters[random.below(kPolluters.size())] : behavior;
}

ViewerConfig behaving(Behavior behavior, int member, Random random, ViewerConfig config) {
  if (behavior == Behavior::kFreeRider) config.max_upload = Rate{};
  if (auto conduct = conduct_of(behavior, member, random)) config.conduct = std::move(conduct);
  return config;
}

// Long enough to win receivers, and to be thrown out by them.
std::optional<Duration> lifetime(Behavior behavior) {
  const bool returns = behavior == Behavior::kReturningPolluter || behavior == Behavior::kReturningGlutton;
  return returns ? std::optional<Duration>{10s} : std::nullopt;
}

}  // namespace mixcast::lab
