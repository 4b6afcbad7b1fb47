// The table of shards that a run on several machines keeps from one epoch to the next, and on its disks.
//
// A checkpoint loads on any placement, so a table that is lost or out of date only costs time.
#pragma once

#include "launch/rank/shares.hpp"
#include "simulator/engine/layout/shard_table.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// A table, and what it was made for.
struct DealtShards {
  std::uint64_t number = 0;     ///< It grows with each change. 0 for no table.
  Digest options = 0;           ///< Of those that the cut of the shards depends on.
  std::vector<Digest> holders;  ///< By rank: its machine's name, and its place there.
  Shares shares;
  sim::ShardTable table;

  Bytes to_bytes() const;
  /// No table, unless the bytes are intact.
  static DealtShards from_bytes(ByteView bytes);

  /// By rank, the shares that these holders had. Nothing if any is new.
  std::optional<Shares> shares_of(std::span<const Digest> todays_holders) const;
  /// The next table. The shards of ranks that are gone go whole to new ones, as far as there are any.
  DealtShards dealt_to(std::vector<Digest> todays_holders, const sim::Model& model,
                       const sim::EngineOptions& engine) const;
};

class KeptShards {
 public:
  KeptShards(Communicator& communicator, std::unique_ptr<Disk> disk, const Path& run_folder);

  /// Collective, first in each epoch: agrees on the newest table that any process or disk has.
  void recall();
  std::optional<Shares> former_shares() const { return dealt_.shares_of(holders_); }
  /// For EngineOptions::moved, which must be empty in `engine`. Alike on all processes.
  std::optional<Placement> deal(const sim::Model& model, const sim::EngineOptions& engine);
  /// The placement that deal() would lead to, if the next epoch has the same ranks.
  Placement preview(const sim::Model& model, const sim::EngineOptions& engine) const;
  /// Once the run has loaded its checkpoint on this table. It does nothing a second time.
  void store();

 private:
  bool speaks() const;
  Bytes read_file() const;

  Communicator& communicator_;
  std::unique_ptr<Disk> disk_;
  Path file_;
  std::vector<Digest> holders_;
  DealtShards dealt_;
  bool is_stored_ = true;
};

}  // namespace spikemux::launch
