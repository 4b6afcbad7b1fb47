// Keeps the start of a file up to date, without holding its caller up. It has a thread only while it writes.
#pragma once

#include <memory>
#include <thread>

#include "base/descriptor.hpp"
#include "spikemux/bytes.hpp"
#include "spikemux/types.hpp"

namespace spikemux::launch {

/// Replaces the start of `file`, and ignores any error.
void overwrite(const Descriptor& file, ByteView bytes);

class BackgroundWriter {
 public:
  explicit BackgroundWriter(Descriptor file);
  BackgroundWriter(BackgroundWriter&&) = default;
  ~BackgroundWriter();

  /// Takes the place of any earlier bytes that still wait.
  void post(Bytes bytes);
  /// Until all is written and the thread has ended.
  void wait(Duration limit);
  /// Nobody joins the present thread, so wait() then waits only for its writing.
  void let_go();
  /// Nothing is written afterwards.
  void close();

 private:
  struct Shared;
  static void write_all(const std::shared_ptr<Shared>& shared);

  std::shared_ptr<Shared> shared_;  // with a thread that hangs, and may outlive this
  std::thread thread_;
};

}  // namespace spikemux::launch
