// Removes the folders of outdated states. A site's leader lists them, and all its processes share the work.
#pragma once

#include <functional>

#include "checkpoint/epoch/context.hpp"

namespace spikemux::checkpoint {

using IsOutdated = std::function<bool(const CheckpointId&)>;

/// Only a site's leader collects folders, so the other processes need not know which are outdated.
class Removal {
 public:
  explicit Removal(const Context& context) : context_(context) {}

  /// A state of this epoch. On one site, only an anchor has a copy.
  void add_own(const CheckpointId& id, StateKind kind, bool may_be_anchor = false);
  /// A later epoch's files are never touched: this process may have been paused and replaced.
  void add_earlier(const IsOutdated& is_outdated, StateKind kind = StateKind::checkpoint);

  /// Collective. On a leader, the folders are gone when it returns.
  void carry_out(Channel channel) const;
  /// For a leader whose peers do not take part.
  void carry_out_alone() const;

 private:
  struct Folder {
    CheckpointId id;
    Path path;
  };

  std::vector<Path> list_files() const;
  void remove_folders() const;

  const Context& context_;
  std::vector<Folder> folders_;
};

/// Removes what earlier epochs began to write and never finished.
void remove_unfinished_files(const Context& context);
/// Only once this epoch has its marks. Until then, a probe may be all that shows a disk to be up to date.
void remove_earlier_probes(const Context& context);

}  // namespace spikemux::checkpoint
