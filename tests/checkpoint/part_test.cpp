#include "checkpoint/files/part.hpp"

#include <gtest/gtest.h>
#include <deque>

#include "checkpoint/scratch.hpp"
#include "checkpoint/watched_disk.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::test {
namespace {

using namespace checkpoint;

class Part : public testing::Test {
 protected:
  /// Mostly small, some empty, and a few too large for a batch.
  static Bytes item_of(SourceId id) {
    return Bytes(id % 500 == 1 ? 300'000 : mix(id) % 5 * 211, static_cast<std::byte>(id));
  }

  Scratch scratch;
  Path path = scratch.path() / "part";
  std::unique_ptr<Disk> disk = make_system_disk();
};

TEST_F(Part, TakesAndGivesItemsOnManyWorkersAtOnce) {
  constexpr SourceId sources = 20'000;
  const auto workers = make_thread_pool(70);
  const auto for_each_odd_source = [&](const auto& visit) {
    workers->run([&](Worker worker) {
      for (SourceId id = 2 * worker + 1; id < sources; id += 2 * workers->size()) visit(id);
    });
  };
  PartWriter writer(*disk, path, Placement::round_robin(sources, 2), 1);
  for_each_odd_source([&](SourceId id) { writer.add(id, item_of(id)); });
  writer.seal({.checkpoint = {}, .sources = sources}, {}, {}, {});
  writer.output().publish();

  PartReader reader(*disk, path);
  reader.verify();
  for_each_odd_source([&](SourceId id) {
    Bytes item;
    reader.read(id, item);
    EXPECT_EQ(item, item_of(id));
  });
  Bytes item;
  EXPECT_THROW(reader.read(2, item), UsageError);
}

TEST_F(Part, HoldsItsFirstBytesUntilItIsSealed) {
  constexpr SourceId sources = 40;
  const auto large_item = [](SourceId id) {
    return Bytes(std::size_t{id} * 7001, static_cast<std::byte>(id));
  };
  for (const std::size_t held : {1, 1'000'003, 10'000'000}) {
    PartWriter writer(*disk, path, Placement::round_robin(sources, 1), 0);
    Bytes room(held);
    writer.hold_in(room);
    const std::uint64_t empty_size = writer.output().file().size();
    make_thread_pool(4)->run([&](Worker worker) {
      for (SourceId id = worker; id < sources; id += 4) writer.add(id, large_item(id));
    });
    EXPECT_EQ(writer.output().file().size() == empty_size, held > writer.item_bytes());
    const Digest before = checksum(room);
    writer.seal({.checkpoint = {}, .sources = sources}, {}, {}, {});
    EXPECT_EQ(checksum(room), before) << "the rest of the room may be another writer's";

    PartReader reader(*disk, writer.output().unfinished_path());
    reader.verify();
    Bytes item;
    for (SourceId id = 0; id < sources; ++id) {
      reader.read(id, item);
      EXPECT_TRUE(item == large_item(id)) << held << ' ' << id;
    }
  }
}

TEST_F(Part, SharesARoomWithAnotherAndBypassesTheCacheAtAnySize) {
  constexpr std::size_t room_bytes = 12 << 20;
  const auto item_with = [](std::size_t size) {
    Bytes item(size);
    for (std::size_t i = 0; i < size; i += 97) item[i] = static_cast<std::byte>(mix(size + i));
    return item;
  };
  for (const std::size_t size : {200'000, (1 << 20) - 24, (4 << 20) + 4072, 5'000'001, 7'000'000}) {
    LargeArray<std::byte> room(room_bytes);
    std::span<std::byte> rest = room;
    std::deque<PartWriter> writers;
    for (const char* suffix : {"a", "b"}) {
      PartWriter& writer = writers.emplace_back(*disk, Path(path) += suffix, Placement::round_robin(1, 1), 0);
      writer.hold_in(rest);
      writer.add(0, item_with(size + writers.size() - 1));
      rest = writer.unused_room();
    }
    for (std::size_t next = size; PartWriter & writer : writers) {
      writer.output().file().bypass_cache();
      writer.seal({.checkpoint = {}, .sources = 1}, {}, {}, {});
      Bytes item;
      PartReader(*disk, writer.output().unfinished_path()).read(0, item);
      EXPECT_TRUE(item == item_with(next++)) << size;
    }
  }
}

TEST_F(Part, IsLoadedInFewReadsInAnyOrderAndAgain) {
  constexpr SourceId sources = 30'011;
  PartWriter writer(*disk, path, Placement::round_robin(sources, 1), 0);
  const auto small_item = [](SourceId id) { return Bytes(id % 200, static_cast<std::byte>(id)); };
  for (SourceId id = 0; id < sources; ++id) writer.add(id, small_item(id));
  writer.seal({.checkpoint = {}, .sources = sources}, {}, {}, {});
  writer.output().publish();

  WatchedDisk watched([](std::string_view, const Path&) {});
  watched.counts_reads = true;
  PartReader reader(watched, path);
  watched.reads = 0;
  Bytes item;
  for (SourceId nth = 0; nth < 2 * sources; ++nth) {
    const SourceId id = nth * 7919 % sources;
    reader.read(id, item);
    ASSERT_EQ(item, small_item(id));
  }
  EXPECT_EQ(watched.reads, 2 * 3);
}

TEST_F(Part, TakesUnderEightBytesBesideASmallItem) {
  constexpr SourceId items = 10'000;
  const Bytes item(70);
  PartWriter writer(*disk, path, Placement::round_robin(256 * items, 256), 0);
  for (SourceId i = 0; i < items; ++i) writer.add(256 * i, item);
  writer.seal({}, {}, {}, {});
  EXPECT_LT(writer.output().file().size(), items * (item.size() + 8));
}

TEST_F(Part, RefusesForeignRepeatedAndMissingItemsAndLeavesNoFile) {
  {
    PartWriter writer(*disk, path, Placement::round_robin(4, 2), 1);
    writer.add(1, {});
    EXPECT_THROW(writer.add(1, {}), UsageError);
    EXPECT_THROW(writer.add(2, {}), UsageError);
    EXPECT_THROW(writer.add(5, {}), UsageError);
    EXPECT_THROW(writer.seal({}, {}, {}, {}), UsageError);
  }
  EXPECT_TRUE(disk->list(scratch.path()).empty());
}

}  // namespace
}  // namespace spikemux::test
