// Keeps the start of a file up to date, or adds to the file, without holding its caller up. It has a thread
// only while it writes.
#pragma once

#include <cstdint>
#include <memory>
#include <thread>

#include "base/descriptor.hpp"
#include "spikemux/bytes.hpp"
#include "spikemux/types.hpp"

namespace spikemux::launch {

/// Replaces bytes of `file`, and ignores any error.
void overwrite(const Descriptor& file, ByteView bytes, std::uint64_t offset = 0);

class BackgroundWriter {
 public:
  explicit BackgroundWriter(Descriptor file);
  BackgroundWriter(BackgroundWriter&&) = default;
  ~BackgroundWriter();

  /// Takes the place of any earlier bytes that still wait.
  void post(Bytes bytes);
  /// Behind those of the earlier calls. A writer takes only these, or only post().
  void append(ByteView bytes);
  /// Until all is written and the thread has ended.
  void wait(Duration limit);
  /// Nobody joins the present thread, so wait() then waits only for its writing.
  void let_go();
  /// Nothing is written afterwards.
  void close();

 private:
  struct Shared;
  /// With the mutex.
  void wake();
  static void write_all(const std::shared_ptr<Shared>& shared);

  std::shared_ptr<Shared> shared_;  // with a thread that hangs, and may outlive this
  std::thread thread_;
};

}  // namespace spikemux::launch
