// How long the batches are that a host gets.
#include <gtest/gtest.h>

#include <mutex>
#include <numeric>

#include "exchange/harness.hpp"

namespace spikemux::test {
namespace {

class BatchLengths final : public RowReader {
 public:
  void read(SynapseType, std::span<const RowSpike> rows) override {
    const std::scoped_lock lock(mutex_);
    lengths.push_back(rows.size());
  }

  std::vector<std::size_t> lengths;

 private:
  std::mutex mutex_;
};

TEST(Batches, FewSpikesWithManyDenseTypesComeTogether) {
  constexpr SynapseType types = 200;
  std::vector<SourceId> sources(520);  // two dense blocks, and packed rows beyond them
  std::iota(sources.begin(), sources.end(), 0);
  const std::vector<Spike> spikes{{1, 3}, {1, 90}, {2, 90}, {1, 255}, {4, 300}, {1, 511}, {9, 512}, {1, 519}};
  with_communicators(1, [&](Communicator& communicator) {
    const std::unique_ptr<Workers> pool = make_thread_pool(4);
    Exchange exchange(
        communicator, *pool,
        {Placement::round_robin(sources.size(), 1), 4, types, Compression::automatic, Sharing::by_source});
    for (const Thread thread : {0U, 1U}) {  // with only one, the sources would be plain
      for (SynapseType type = 0; type < types; ++type) exchange.count(thread, type, sources);
    }
    exchange.assign_slots();
    exchange.skip_placing();
    exchange.finish();
    exchange.connect();
    exchange.exchange({1, 15}, spikes);
    BatchLengths reader;
    pool->run([&](Worker worker) { exchange.read_rows(worker, reader); });
    exchange.close();
    EXPECT_EQ(reader.lengths, std::vector(types, spikes.size()));
    EXPECT_EQ(exchange.stats().entries, spikes.size());
  });
}

}  // namespace
}  // namespace spikemux::test
