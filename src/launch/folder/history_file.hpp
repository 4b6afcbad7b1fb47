// DIR/generation-N.json: the generations of the run that the N-th machine of --hosts has entered.
#pragma once

#include "launch/agreement/generation.hpp"
#include "launch/folder/host_options.hpp"
#include "spikemux/run.hpp"

namespace spikemux::launch {

/// Empty if the file is missing or damaged, or of another run or list of machines.
std::optional<History> read_history(const Path& folder, const HostOptions& host_options, std::uint64_t run);

/// What a machine starts with: the stored history, or else a blank one. A copy has no vote, nor has a
/// file that the machine remembers replacing. One of which it remembers nothing is in doubt.
History first_history(const Path& folder, const HostOptions& host_options, std::uint64_t run,
                      Machine machine_count);

/// How long ago the machine's ranks began to simulate in the history's epoch, if its calendar can tell.
std::optional<Duration> age_of_epoch(const Path& folder, const HostOptions& host_options, std::uint64_t run);

/// An earlier history of another list has no vote in this folder from now on. It is noted on no disk.
void note_start(const Path& folder, const HostOptions& host_options, std::uint64_t run, Epoch epoch);

/// A folder that has saved less is in doubt from now on. It touches no disk.
void note_save(const HostOptions& host_options, std::uint64_t run, Step step);

/// For the ranks, which note each save there before any folder shows it. Null without --hosts.
std::shared_ptr<SaveWitness> make_save_witness(const HostOptions& host_options, std::uint64_t run);

/// Durable on return. Does nothing without --hosts.
void write_history(const Path& folder, const HostOptions& host_options, std::uint64_t run,
                   const History& history);

}  // namespace spikemux::launch
