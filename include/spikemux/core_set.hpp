// The cores on which a thread may run.
//
// A new thread inherits its creator's cores. With OMP_PROC_BIND or OMP_PLACES, OpenMP binds the main thread
// to one core before main() begins, so every thread that the library starts would share that core.
#pragma once

#include <vector>

namespace spikemux {

class CoreSet {
 public:
  /// The calling thread's cores and, if the process has an OpenMP runtime, all of its places. So it never
  /// exceeds what mpirun, srun or taskset gave the process.
  static CoreSet for_new_threads();
  explicit CoreSet(std::vector<unsigned> cores);

  /// Hardware threads as the kernel numbers them, ascending.
  const std::vector<unsigned>& cores() const { return cores_; }
  /// A failure is ignored, since only speed depends on it.
  void bind_this_thread() const { bind_thread(0); }
  /// `thread` is a result of gettid().
  void bind_thread(int thread) const;

 private:
  std::vector<unsigned> cores_;
};

}  // namespace spikemux
