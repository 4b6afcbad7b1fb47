// Only writing shows whether a quota that the system does not tell has room. So room that a run must not lose
// is filled with a file, which gives way when the quota refuses something. See journal/refused-writes.md.
#pragma once

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/files/sealed_file.hpp"

namespace spikemux::checkpoint {

/// The file never gets its name, so the recovery after a crash removes it before it writes.
class HeldRoom {
 public:
  /// Any two that a process has at the same time differ in `nth`.
  explicit HeldRoom(const Context& context, Rank nth = 0);

  /// Grows to so many bytes, and never shrinks.
  void take(std::uint64_t bytes);
  void release();
  /// Also removes the folders of these files once they are empty. No process may take room meanwhile.
  void end();

 private:
  const Context& context_;
  Path path_;
  std::optional<NewFile> file_;
  std::uint64_t bytes_ = 0;
  bool has_folder_ = false;
};

}  // namespace spikemux::checkpoint
