#pragma once

#include <array>

#include "origin/failover/host/spare_store.h"
#include "origin/failover/spare_copier.h"

namespace mixcast {

// Two servers that copy spares between real folders, on virtual time.
class SparePair {
 public:
  struct Server {
    standby::SpareStore store;
    standby::SpareCopier copier;
  };

  // Unless it is `mutual`, only the second folder gets anything.
  SparePair(const Path& first, const Path& second, Disk& disk, bool mutual = true)
      : servers{Server{{first, disk}, standby::SpareCopier{std::vector<Address>(mutual ? 1 : 0)}},
                Server{{second, disk}, standby::SpareCopier{std::vector<Address>(1)}}} {
    for (Server& server : servers) tell(server, server.store.take_stock().value());
  }

  void note_written(std::vector<KeptCommit> commits, std::size_t side = 0) {
    for (KeptCommit& commit : commits) {
      tell(servers.at(side), servers.at(side).store.note_written(commit));
      for (const Segment& cut : commit.cuts) servers.at(side).copier.note_written(cut);
    }
  }

  void run_for(Duration span) {
    for (const Instant until = now + span; now < until; now += 10ms) {
      for (const std::size_t side : {0, 1}) {
        while (auto output = servers.at(side).copier.poll(now, {}))
          std::visit([&](auto& each) { carry_out(side, each); }, *output);
      }
    }
  }

  std::array<Server, 2> servers;
  Instant now{1h};
  bool is_cut = false;
  bool stores_copies = true;

 private:
  void tell(Server& server, std::vector<standby::Input> inputs) const {
    for (standby::Input& input : inputs) server.copier.handle(now, std::move(input));
  }

  template <typename Kind>
  void carry_out(std::size_t side, Kind& output) {
    Server& server = servers.at(side);
    if constexpr (std::is_same_v<Kind, standby::LinkMessage>) {
      output.link = standby::LinkId{static_cast<std::uint64_t>(output.link) ^ 1};
      if (!is_cut) std::ignore = servers.at(1 - side).copier.takes(now, output);
    } else if constexpr (requires { server.store.carry_out(output); }) {
      if (stores_copies || !std::is_same_v<Kind, standby::Write>)
        tell(server, server.store.carry_out(output));
    }
  }
};

}  // namespace mixcast
