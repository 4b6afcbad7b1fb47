// Sharing::by_target. The workers unpack and sort the spikes together, and then each reads them all.
//
// Several lists are first unpacked, each from some of the blocks. Each band then takes a range of the order
// from all lists. In that order, each part of a worker's tables comes into its cache only once.
#include <algorithm>
#include <atomic>

#include "base/spin.hpp"
#include "exchange/tables/inbox/spike_order.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

/// Unpacking fewer takes no longer than handing the job to another worker.
constexpr std::size_t fewest_spikes_per_list = 1024;

class PartByTarget final : public AdmittedPart {
 public:
  PartByTarget(const Tables& tables, const SpikeRouter& router, std::uint64_t sources)
      : router_(router), workers_(tables.workers), sources_(sources), order_(order_for(tables)) {}

  void divide(const Blocks& blocks, InboxReader& admitter) override {
    blocks_ = blocks;
    lists_ = std::clamp<std::size_t>(blocks.spikes / fewest_spikes_per_list, 1,
                                     std::min(workers_, blocks.counts.size()));
    bands_ = lists_ > 1 && order_ != SpikeOrder::any ? all_in(2 * lists_) : Buckets();
    pieces_.resize(lists_ + bands_.count);
    next_piece_.store(0, std::memory_order_relaxed);
    ready_pieces_.store(0, std::memory_order_relaxed);
    if (lists_ == 1) make_pieces(admitter);
  }

  bool next_slice(InboxReader& reader) override {
    if (ready_pieces_.load() < pieces_.size()) {
      make_pieces(reader);
      await_pieces(pieces_.size());
    }
    const std::size_t index = (bands_.count > 0 ? lists_ : 0) + reader.slice++;
    if (index == pieces_.size()) return false;
    if (reader.part == 0 && index == 0) note_first_lines(reader);
    reader.unread = pieces_[index].spikes;
    return true;
  }

  std::size_t bytes() const override {
    std::size_t bytes = 0;
    for (const SortedPiece& piece : pieces_)
      bytes += piece.spikes.capacity() * sizeof(Spike) + piece.band_ends.capacity() * sizeof(std::size_t);
    return bytes;
  }

 private:
  /// A list or a band.
  struct alignas(64) SortedPiece {
    std::vector<Spike> spikes;
    std::vector<std::size_t> band_ends;  ///< Of a list. Empty if it could not be made.
  };

  Buckets all_in(std::size_t buckets) const {
    return Buckets::of_all(order_, sources_, blocks_.interval, buckets);
  }

  void await_pieces(std::size_t count) const {
    while (!spin_until(std::chrono::milliseconds(2), [&] { return ready_pieces_.load() >= count; })) continue;
  }

  void make_pieces(InboxReader& reader) {
    std::exception_ptr error;
    for (std::size_t index = next_piece_++; index < pieces_.size(); index = next_piece_++) {
      try {
        index < lists_ ? make_list(index, reader) : make_band(index - lists_, reader);
      } catch (...) {
        error = std::current_exception();
        pieces_[index] = {};
      }
      ++ready_pieces_;  // even after an error, since the other workers wait for it
    }
    if (error) std::rethrow_exception(error);
  }

  void make_list(std::size_t index, InboxReader& reader) {
    const auto start_of = [&](std::size_t list) {
      return blocks_.first + blocks_.counts.size() * list / lists_;
    };
    std::vector<Spike>& spikes = pieces_[index].spikes;
    reader.unpack(router_, start_of(index), start_of(index + 1), spikes);
    if (bands_.count > 0) return bands_.sort(spikes, reader.scratch, pieces_[index].band_ends);
    sort_if_it_pays(order_, sources_, blocks_.interval, spikes, reader);
  }

  void make_band(std::size_t band, InboxReader& reader) {
    await_pieces(lists_);
    const std::span lists(pieces_.data(), lists_);
    const auto share_of = [band](const SortedPiece& list) -> std::span<const Spike> {
      if (list.band_ends.empty()) return {};
      return {list.spikes.data() + (band > 0 ? list.band_ends[band - 1] : 0),
              list.spikes.data() + list.band_ends[band]};
    };
    for (const SortedPiece& list : lists) prefetch(share_of(list).data());  // from other cores' caches
    std::vector<Spike>& spikes = pieces_[lists_ + band].spikes;
    spikes.clear();
    for (const SortedPiece& list : lists) {
      const std::span<const Spike> share = share_of(list);
      spikes.insert(spikes.end(), share.begin(), share.end());
    }
    group::shrink_after_burst(spikes);
    const std::uint64_t keys = std::uint64_t{1} << bands_.shift;
    if (keys == 1) return;
    Buckets(bands_.key, bands_.first + band * keys, keys, spikes.size() / 2)
        .sort(spikes, reader.scratch, reader.bucket_ends);
  }

  void note_first_lines(InboxReader& reader) const {
    const std::vector<Spike>& list = pieces_.front().spikes;
    const auto line = [&](std::size_t nth) {
      return list.data() + std::min(list.size(), nth * 64 / sizeof(Spike));
    };
    reader.first_lines = {&lists_, &ready_pieces_, &list, line(0), line(1), line(2), line(3)};
  }

  const SpikeRouter& router_;
  std::size_t workers_;
  std::uint64_t sources_;
  SpikeOrder order_;
  alignas(64) Blocks blocks_;
  alignas(64) std::size_t lists_ = 0;
  Buckets bands_;                    // none if there is one list, or no order
  std::vector<SortedPiece> pieces_;  // the lists, then the bands
  alignas(64) std::atomic<std::size_t> next_piece_ = 0;
  std::atomic<std::size_t> ready_pieces_ = 0;
};

}  // namespace

std::unique_ptr<AdmittedPart> make_part_by_target(const Tables& tables, const SpikeRouter& router,
                                                  std::uint64_t sources) {
  return std::make_unique<PartByTarget>(tables, router, sources);
}

}  // namespace spikemux::tables
