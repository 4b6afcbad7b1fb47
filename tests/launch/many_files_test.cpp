#include "launch/system/many_files.hpp"

#include <gtest/gtest.h>

#include <mutex>
#include <set>
#include <string>
#include <vector>

namespace spikemux::launch {
namespace {

std::vector<Path> numbered_files(int count) {
  std::vector<Path> files;
  files.reserve(count);
  for (int each = 0; each < count; ++each) files.emplace_back(std::to_string(each));
  return files;
}

TEST(ManyFiles, EachIsVisitedOnce) {
  for (const int count : {0, 1, 31, 32, 2000}) {
    const std::vector<Path> files = numbered_files(count);
    std::mutex mutex;
    std::multiset<Path> visited;
    for_many_files(files, [&](const Path& file) {
      const std::lock_guard lock(mutex);
      visited.insert(file);
    });
    EXPECT_EQ(visited, std::multiset<Path>(files.begin(), files.end()));
  }
}

TEST(ManyFiles, AnErrorReachesTheCaller) {
  const auto fail_once = [](const Path& file) {
    if (file == "200") throw DiskError("cannot remove 200");
  };
  EXPECT_THROW(for_many_files(numbered_files(256), fail_once), DiskError);
}

}  // namespace
}  // namespace spikemux::launch
