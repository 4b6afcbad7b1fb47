// What stays the same throughout an epoch, and who keeps which files in it.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "checkpoint/epoch/ring.hpp"
#include "checkpoint/files/names.hpp"
#include "spikemux/origin.hpp"
#include "spikemux/placement.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

class RunWitness;

bool is_first_on_machine(const Communicator& communicator);

struct Context {
  Communicator& communicator;
  Disk& disk;
  Path folder;
  Placement placement;
  Epoch epoch = 0;
  Digest model = 0;  ///< From Simulation::connect, and from the origin if there is one.
  Machines sites;
  std::optional<Origin> origin = {};
  Digest label = 0;
  std::uint64_t id = 0;
  std::vector<Machine> keepers = {0};  ///< The sites whose leaders keep the record's head.
  Ring ring = Ring(sites);
  Step called_for = 0;                           ///< RunOptions::last_step.
  std::vector<StateKind> displaced = {};         ///< The kinds whose usual folder is broken on this site.
  RunWitness* witness = nullptr;                 ///< Once it has been consulted.
  std::optional<WitnessName> witness_name = {};  ///< Empty if the run has none.
  RecordPolicy record_policy = {};
  bool sources_grow = false;  ///< Then a whole checkpoint may have more than the placement.
  /// Nothing has failed since the last recovery, so this one reads only what it loads or copies.
  bool follows_live_move = false;
  /// The survey leaves the record's stripes to a job that reads them before the recovery ends.
  bool puts_off_stripes = false;
  /// For surveys and the mending of kept steps, which may run in a task.
  Channel channel = Channel::main;

  /// What the epoch writes into every file.
  StoredRun run() const { return {.id = id, .digest = model, .origin = origin, .witness = witness_name}; }

  Rank rank() const { return communicator.rank(); }
  Machine site() const { return sites.of(rank()); }
  Rank leader_of(Machine site) const { return sites.ranks_on(site).front(); }
  /// The leader does what only one process should do in a folder.
  bool leads() const { return leader_of(site()) == rank(); }
  bool has_shared_site() const { return sites.count() < communicator.size(); }

  bool is_keeper(Machine site) const { return std::ranges::count(keepers, site) > 0; }
  bool keeps_record() const { return leads() && is_keeper(site()); }
  /// What each keeper keeps. A single one also keeps what the second would.
  std::span<const Series> kept_series() const {
    return std::span(both_series).first(sites.count() == 1 ? 2 : 1);
  }

  /// A branch cannot compute the steps up to this one, so it keeps that step's checkpoint for good.
  Step origin_step() const { return origin ? origin->step : 0; }

  /// The id of the checkpoint or base that this epoch writes at `step`.
  CheckpointId id_at(Step step) const { return {step, communicator.size(), epoch}; }
  bool is_displaced(StateKind kind) const { return std::ranges::count(displaced, kind) > 0; }
  /// Where this epoch writes files of that state.
  Path folder_of(const CheckpointId& id, StateKind kind = StateKind::checkpoint) const {
    return (is_displaced(kind) ? copies_in(folder, kind) : states_in(folder, kind)) / id.name();
  }
};

/// Collective: sets the sites, their ring and the keepers. A site is a group of machines that share the run's
/// folder. Also makes that folder, and leaves a probe in it. Throws InputError if the processes of a machine
/// do not share it, or if a part of it is a link or a mount.
void find_sites(Context& context, std::span<const LeftOutMachine> left_out = {},
                std::span<const std::string> racks = {});

/// Collective, once the sites are known: sets `displaced`.
void find_broken_folders(Context& context, const std::set<Path>& distrusted = {});

/// A corrupt folder may show only when it refuses a new name. If it has a second one, this throws Damage for
/// it, so that the next epoch writes there.
void make_folder_of_state(const Context& context, const Path& folder);

void remove_probe(const Context& context);

}  // namespace spikemux::checkpoint
