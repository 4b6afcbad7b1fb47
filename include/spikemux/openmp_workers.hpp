// Lends an application's OpenMP threads to the library. Only the application needs to be compiled with
// OpenMP.
#pragma once

#include <omp.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <string>
#include <vector>

#include "spikemux/errors.hpp"
#include "spikemux/workers.hpp"

namespace spikemux {

/// Worker w is OpenMP's thread w, in the library's parallel regions and in the application's own of the same
/// size.
class OpenMpWorkers final : public Workers {
 public:
  /// Workers wait for each other, so it turns OpenMP's dynamic sizing of teams off for the calling thread.
  explicit OpenMpWorkers(Worker size = std::min(omp_get_max_threads(), omp_get_thread_limit()))
      : size_(size) {
    if (size == 0) throw UsageError("OpenMpWorkers needs at least one worker");
    if (size > static_cast<Worker>(omp_get_thread_limit()))
      throw UsageError(std::to_string(size) + " workers are more than OMP_THREAD_LIMIT allows");
    omp_set_dynamic(0);
  }

  Worker size() const override { return size_; }

  void run(const std::function<void(Worker)>& job) override {
    std::vector<std::exception_ptr> errors(size_);
    ++jobs_;
#pragma omp parallel num_threads(size_)
    {
      const auto worker = static_cast<Worker>(omp_get_thread_num());
      try {
        // Workers wait for each other, so a smaller team would hang.
        if (static_cast<Worker>(omp_get_num_threads()) != size_) refuse_team();
        job(worker);
      } catch (...) {
        errors[worker] = std::current_exception();
        failure_.note(errors[worker]);
      }
    }
    --jobs_;
    failure_.clear();
    for (const std::exception_ptr& error : errors) {
      if (error) std::rethrow_exception(error);
    }
  }

  std::exception_ptr failure() const override { return failure_.get(); }
  bool is_in_job() const override { return jobs_ > 0; }

 private:
  [[noreturn]] void refuse_team() const {
    throw UsageError("OpenMP gave " + std::to_string(omp_get_num_threads()) + " threads instead of " +
                     std::to_string(size_) +
                     ": call from outside a parallel region, and see OMP_DYNAMIC and OMP_THREAD_LIMIT");
  }

  Worker size_;
  FirstFailure failure_;
  std::atomic<int> jobs_ = 0;
};

}  // namespace spikemux
