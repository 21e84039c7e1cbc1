// The record in etcd is not signed. Both are known issues.

#include "tests/standby/show.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab::failover {
namespace {

TEST(KnownIssue, WhoeverCanWriteToEtcdCannotEndTheEvent) {
  Show show;
  show.open();
  standby::Record forged = show.etcd.record;
  forged.ended = true;
  ++forged.revision;
  show.etcd.record = forged;
  show.run_for(2s);

  known_issue([&] {
    for (const Host host : {kA, kB})
      EXPECT_FALSE(show.machine(host).server->partnership().ends_elsewhere(show.agenda.now()));
  });
}

TEST(KnownIssue, WhoeverCanWriteToEtcdCannotFakeAHole) {
  Show show;
  show.open();
  show.kill(kB);
  show.run_for(5s);
  const standby::Member& member = show.machine(kA).server->partnership().member();
  ASSERT_FALSE(member.incomplete());
  standby::Record forged = show.etcd.record;
  forged.published.add({forged.published.number + 1000, forged.published.born + 1min});
  ++forged.revision;
  show.etcd.record = forged;
  show.run_for(3s);

  known_issue([&] { EXPECT_FALSE(member.incomplete()); });
}

}  // namespace
}  // namespace mixcast::lab::failover
