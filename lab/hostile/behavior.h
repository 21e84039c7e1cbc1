#pragma once

#include <array>
#include <string_view>

namespace mixcast::lab {

// docs/scenarios.md says what each one does.
enum class Behavior {
  kHonest,
  kRelay,
  kFreeRider,
  kLiar,
  kPolluter,  // Any one of the next five.
  kSteadyPolluter,
  kFitfulPolluter,
  kEarlyPolluter,
  kReturningPolluter,
  kHeaderForger,
  kBoaster,
  kAdvertForger,
  kGlutton,
  kFalseWitness,
  kSquatter,
  kImpostor,
  kSlyGlutton,
  kSilentGlutton,
  kReturningGlutton,
  kAccomplice,
  kClique,
  kSlanderer,
  kAlarmist,
};
inline constexpr std::array<std::string_view, 23> kBehaviorNames{"honest",
                                                                 "relay",
                                                                 "free_rider",
                                                                 "liar",
                                                                 "polluter",
                                                                 "steady_polluter",
                                                                 "fitful_polluter",
                                                                 "early_polluter",
                                                                 "returning_polluter",
                                                                 "header_forger",
                                                                 "boaster",
                                                                 "advert_forger",
                                                                 "glutton",
                                                                 "false_witness",
                                                                 "squatter",
                                                                 "impostor",
                                                                 "sly_glutton",
                                                                 "silent_glutton",
                                                                 "returning_glutton",
                                                                 "accomplice",
                                                                 "clique",
                                                                 "slanderer",
                                                                 "alarmist"};

}  // namespace mixcast::lab
