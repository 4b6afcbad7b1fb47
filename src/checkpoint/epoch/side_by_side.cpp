#include "checkpoint/epoch/side_by_side.hpp"

#include <algorithm>
#include <atomic>

#include "spikemux/workers.hpp"

namespace spikemux::checkpoint {

void share_among_threads(const Context& context, std::size_t count, std::size_t threads,
                         const std::function<void(std::size_t)>& work) {
  std::atomic<std::size_t> claimed = 0;
  FirstFailure failure;
  const auto claim = [&] {
    try {
      for (std::size_t i = claimed++; i < count; i = claimed++) work(i);
    } catch (...) {
      failure.note(std::current_exception());
      claimed = count;
    }
  };
  std::vector<std::unique_ptr<Task>> tasks;
  while (tasks.size() + 1 < threads) tasks.push_back(context.communicator.scheduler().spawn(claim));
  claim();
  tasks.clear();
  if (const std::exception_ptr error = failure.get()) std::rethrow_exception(error);
}

void for_each_folder(const Context& context, std::size_t count,
                     const std::function<void(std::size_t)>& work) {
  constexpr std::size_t folders_for_a_thread = 2;
  constexpr std::size_t most_threads = 8;
  // A single process's own disk answers sooner than a thread starts.
  const bool is_shared = context.has_shared_site();
  share_among_threads(context, count, is_shared ? std::min(count / folders_for_a_thread, most_threads) : 1,
                      work);
}

}  // namespace spikemux::checkpoint
