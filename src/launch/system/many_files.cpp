#include "launch/system/many_files.hpp"

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <memory>

#include "spikemux/workers.hpp"

namespace spikemux::launch {
namespace {

constexpr std::size_t files_for_a_thread = 4;
constexpr std::size_t most_threads = 64;

std::unique_ptr<Workers> threads_for(std::size_t files) try {
  const std::size_t count = std::clamp<std::size_t>(files / files_for_a_thread, 1, most_threads);
  return make_thread_pool(static_cast<Worker>(count));
} catch (const Error&) {  // The user may have no more threads.
  return make_thread_pool(1);
}

}  // namespace

void for_many_files(std::span<const Path> files, const std::function<void(const Path&)>& work) {
  std::atomic<std::size_t> claimed = 0;
  const std::unique_ptr<Workers> threads = threads_for(files.size());
  threads->run([&](Worker /*worker*/) {
    for (std::size_t i = claimed++; i < files.size() && !threads->failure(); i = claimed++) work(files[i]);
  });
}

}  // namespace spikemux::launch
