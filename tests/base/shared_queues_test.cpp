#include "spikemux/shared_queues.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <mutex>

#include "spikemux/workers.hpp"

namespace spikemux {
namespace {

using Queues = SharedQueues<6>;

/// Expects each writer's items of one queue to count up from 0.
struct Counter {
  std::vector<std::uint64_t> next;  // by writer
  std::uint64_t wrong = 0;

  auto use() {
    return [this](const std::byte* at) {
      std::uint64_t item = 0;
      std::memcpy(&item, at, 6);
      wrong += item >> 8 != next.at(item & 0xff)++ ? 1 : 0;
    };
  }
};

TEST(SharedQueues, GiveEachWritersItemsOnceAndInOrder) {
  Queues queues({.workers = 3, .queues = 2});
  for (const std::uint64_t items : {0, 1, 170, 171, 172, 342, 5000}) {
    for (std::uint64_t i = 0; i < items; ++i) {
      for (const Worker writer : {0, 2}) Queues::Writer(queues, writer).append(1, i << 8 | writer);
    }
    const std::vector<std::uint64_t> all = {items, 0, items};
    Counter peeked{{0, 0, 0}};
    queues.peek(1, 1, peeked.use());
    Counter drained{{0, 0, 0}};
    queues.drain(0, 0, drained.use());
    queues.drain_full(1, 1, drained.use());
    queues.drain(2, 1, drained.use());
    queues.drain(2, 1, drained.use());
    EXPECT_EQ(peeked.next, all);
    EXPECT_EQ(drained.next, all);
    EXPECT_EQ(peeked.wrong + drained.wrong, 0);
  }
}

TEST(SharedQueues, StayBoundedIfWritersDrainTheLongOnes) {
  constexpr Worker writers = 4;
  constexpr std::uint64_t items = 200000;
  Queues queues({.workers = writers, .queues = 1, .long_lane_bytes = 8 << 10});
  Counter counter{std::vector<std::uint64_t>(writers)};
  std::mutex mutex;
  make_thread_pool(writers)->run([&](Worker worker) {
    for (std::uint64_t i = 0; i < items; ++i) {
      Queues::Writer(queues, worker).append(0, i << 8 | worker);
      for (const std::uint32_t queue : queues.take_long_queues(worker)) {
        const std::lock_guard lock(mutex);
        queues.drain_full(worker, queue, counter.use());
      }
    }
  });
  queues.drain(0, 0, counter.use());
  EXPECT_EQ(counter.next, std::vector(writers, items));
  EXPECT_EQ(counter.wrong, 0);
  EXPECT_LT(queues.bytes(), 500 << 10);
}

// A batch takes several places before it writes any, so a chunk is full a moment before it may be read.
TEST(SharedQueues, ShowAFullChunkOnlyOnceItsItemsAreWritten) {
  constexpr std::size_t batch_size = 67;
  constexpr std::uint64_t items = 30000 * batch_size;
  Queues queues({.workers = 2, .queues = 1});
  Counter counter{{0}};
  std::atomic<bool> is_written = false;
  make_thread_pool(2)->run([&](Worker worker) {
    while (worker == 1 && !is_written) queues.drain_full(worker, 0, counter.use());
    if (worker == 1) return;
    std::vector<std::uint64_t> batch(batch_size);
    const std::vector<std::uint32_t> first_queue(batch_size);
    for (std::uint64_t next = 0; next < items;) {
      for (std::uint64_t& item : batch) item = next++ << 8;
      Queues::Writer(queues, worker).append(first_queue.data(), std::span<const std::uint64_t>(batch));
    }
    is_written = true;
  });
  queues.drain(0, 0, counter.use());
  EXPECT_EQ(counter.next[0], items);
  EXPECT_EQ(counter.wrong, 0);
}

TEST(SharedQueues, ReturnChunksFromAReaderThatNeverWrites) {
  Queues queues({.workers = 2, .queues = 1});
  for (int interval = 0; interval < 200; ++interval) {
    for (std::uint64_t i = 0; i < 10000; ++i) Queues::Writer(queues, 0).append(0, i);
    queues.share_spare_chunks(1);
    queues.drain(1, 0, [](const std::byte*) {});
  }
  EXPECT_LT(queues.bytes(), 6 * 10000 * 6);
}

TEST(SharedQueues, TakeLevelMemoryIfTheHostOnlyAppendsAndDrains) {
  Queues queues({.workers = 2, .queues = 1});
  for (int interval = 0; interval < 200; ++interval) {
    for (std::uint64_t i = 0; i < 10000; ++i) Queues::Writer(queues, 0).append(0, i);
    queues.drain(1, 0, [](const std::byte*) {});
  }
  EXPECT_LT(queues.bytes(), 6 * 10000 * 6);
}

}  // namespace
}  // namespace spikemux
