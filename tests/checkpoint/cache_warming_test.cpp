#include "checkpoint/recovery/cache_warming.hpp"

#include <gtest/gtest.h>

#include <mutex>
#include <set>

#include "checkpoint/scratch.hpp"
#include "checkpoint/watched_disk.hpp"

namespace spikemux::test {
namespace {

TEST(CacheWarming, ReadsAFewLinksAheadAndPassesOverMissingAndBrokenFiles) {
  const Scratch scratch;
  WatchedDisk disk([](std::string_view, const Path&) {});
  std::vector<std::vector<Path>> files(9);
  for (std::size_t link = 1; link < files.size(); ++link) {
    files[link] = {scratch.path() / std::to_string(link)};
    if (link != 2) disk.create(files[link][0])->write(0, Bytes(600'000));
  }
  disk.is_broken = [](const Path& path) { return path.filename() == "3"; };
  std::mutex mutex;
  std::set<std::string> opened;
  disk.before_read = [&](const Path& path) {
    const std::lock_guard lock(mutex);
    opened.insert(path.filename());
  };
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  {
    checkpoint::CacheWarming warming(*scheduler, disk, files);
    for (const std::size_t link : {0, 1, 3}) warming.reach(link);
  }
  EXPECT_EQ(opened, (std::set<std::string>{"1", "2", "3", "4", "5", "6"}));
}

}  // namespace
}  // namespace spikemux::test
