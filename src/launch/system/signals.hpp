// Signals as events to wait for. There are no handlers, so no call is ever interrupted.
#pragma once

#include <optional>

#include "launch/system/open_files.hpp"
#include "spikemux/types.hpp"

namespace spikemux::launch {

/// Keeps SIGINT, SIGTERM and SIGUSR1 for a SignalQueue, here and in the threads and children started
/// later. A closed pipe or a file past its size limit then fails the write instead of ending the process.
void hold_signals();

/// If SPIKEMUX_PARENT holds the pid of the process that started this one, has SIGTERM sent when that one
/// ends.
void stop_with_parent();

/// Whether one of the signals that hold_signals() keeps is waiting to be taken.
bool is_stop_pending();
/// Likewise, or a SignalQueue has taken one.
bool has_had_stop_signal();

/// Also if its parent has yet to collect it.
bool has_exited(int pid);

/// By a signal or a debugger.
bool is_stopped(int pid);

/// Whether a process that should give ten signs a second, and has given none for `silence`, only waits for a
/// core. One that is paused, frozen, blocked or dead does not.
bool is_starved(int pid, Duration silence);

class SignalQueue {
 public:
  enum class ChildExits { ignored, reported };
  explicit SignalQueue(ChildExits child_exits = ChildExits::ignored);

  /// The next signal, or nothing if `limit` passed or wake was called.
  std::optional<int> wait(Duration limit);
  /// Ends this and every later wait. Safe from any thread.
  void wake();

 private:
  Descriptor signals_;
  Descriptor wakeup_;
};

}  // namespace spikemux::launch
