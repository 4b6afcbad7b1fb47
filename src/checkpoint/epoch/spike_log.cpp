#include "checkpoint/epoch/spike_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "spikemux/prefetch.hpp"

namespace spikemux {

namespace checkpoint {
namespace {

/// A turn's spikes travel in rounds of about so many bytes, so that a process holds only those that it needs.
constexpr std::uint64_t bytes_of_round = 1 << 20;
/// More rounds would only add waits: one is then smaller than a byte for each source.
constexpr std::uint64_t most_rounds = 32;
/// Few, since filing a group delays one interval.
constexpr std::size_t trains_per_group = 1024;
/// A group has twice as many for each train when its turn comes, and they share the train's cache misses.
constexpr std::size_t unfiled_per_train = 4;

}  // namespace

SpikeLog::SpikeLog(Placement placement, Rank rank, Step anchor)
    : placement_(std::move(placement)),
      rank_(rank),
      anchor_(anchor),
      trains_(placement_.count_on(rank), {{}, anchor}),
      unfiled_(trains_.size() / trains_per_group + 1) {}

SpikeLog::SpikeLog(Placement placement, Rank rank, Step anchor, ItemReader& stored)
    : SpikeLog(std::move(placement), rank, anchor) {
  Bytes item;
  for (std::uint32_t index = 0; index < trains_.size(); ++index) {
    Train& train = trains_[index];
    stored.read(placement_.source_at(rank, index), item);
    train.gaps = ByteReader(item).text();
    for (ByteReader gaps(text_bytes(train.gaps)); !gaps.empty();)
      train.last += static_cast<Step>(gaps.varint());
    bytes_ += train.gaps.size();
  }
}

void SpikeLog::refuse(SourceId source) const {
  throw UsageError(
      fmt::format("rank {} fired a spike of source {} that is out of order or not its own", rank_, source));
}

void SpikeLog::add(std::span<const Spike> spikes) {
  if (spikes.size() >= unfiled_.size()) {
    for (std::vector<Unfiled>& group : unfiled_) prefetch_to_write(std::to_address(group.end()));
  }
  for (const Spike spike : spikes) {
    if (spike.source >= placement_.sources() || placement_.rank_of(spike.source) != rank_)
      refuse(spike.source);
    const std::uint32_t index = placement_.index_of(spike.source);
    unfiled_[index / trains_per_group].push_back({index, spike.step});
  }
  unfiled_count_ += spikes.size();
  while (unfiled_count_ > unfiled_per_train * trains_.size()) file_next_group();
}

void SpikeLog::file_next_group() const {
  std::vector<Unfiled>& group = unfiled_[next_group_++ % unfiled_.size()];
  Bytes gap;
  for (std::size_t i = 0; i < group.size(); ++i) {
    constexpr std::size_t lead = 16;
    if (i + 2 * lead < group.size()) prefetch_to_write(&trains_[group[i + 2 * lead].index]);
    if (i + lead < group.size())
      prefetch_to_write(std::to_address(trains_[group[i + lead].index].gaps.end()));
    const auto [index, step] = group[i];
    auto& [gaps, last] = trains_[index];
    if (step < last) refuse(placement_.source_at(rank_, index));
    gap.clear();
    ByteWriter(gap).varint(step - std::exchange(last, step));
    for (const std::byte byte : gap) gaps.push_back(static_cast<char>(byte));
    bytes_ += gap.size();
  }
  unfiled_count_ -= group.size();
  group.clear();
  if (group.capacity() > 4 * unfiled_per_train * trains_per_group) group.shrink_to_fit();
}

void SpikeLog::save(Replayer& host, Slices slices, ItemWriter& stored) const {
  struct WithTrains final : ItemWriter {
    WithTrains(const SpikeLog& spikes, ItemWriter& output) : log(spikes), stored(output) {}

    void add(SourceId id, ByteView item) override {
      const bool is_own = id < log.placement_.sources() && log.placement_.rank_of(id) == log.rank_;
      const ByteView train =
          is_own ? log.train(log.placement_.index_of(id)) : ByteView();  // `stored` will object
      Bytes both;
      both.reserve(sizeof(std::uint64_t) + train.size() + item.size());
      ByteWriter(both).array(train);
      ByteWriter(both).raw(item);
      stored.add(id, both);
    }

    const SpikeLog& log;
    ItemWriter& stored;
  } items(*this, stored);
  file_all();
  host.keep_since(anchor_);
  slices == 0 ? host.save_brief(items) : host.save_slices(slices, items);
}

void WithoutTrains::read(SourceId id, Bytes& item) {
  stored_.read(id, item);
  ByteReader input(item);
  input.view();
  item.erase(item.begin(), item.end() - static_cast<std::ptrdiff_t>(input.rest().size()));
}

void TrainCursor::copy(Interval steps, Bytes& train) {
  train.clear();
  Step previous = steps.first - 1;
  for (ByteReader ahead = rest_; !ahead.empty(); rest_ = ahead) {
    const std::uint64_t gap = ahead.varint();
    if (step_ > steps.last || gap > steps.last - step_) break;
    step_ += static_cast<Step>(gap);
    if (step_ >= steps.first) ByteWriter(train).varint(step_ - std::exchange(previous, step_));
  }
}

LogGatherer::LogGatherer(Communicator& communicator, const SpikeLog& log, StepRange range,
                         std::span<const Shortcut> breaks)
    : communicator_(communicator), placement_(log.placement()), rest_(range), breaks_(breaks) {
  const std::uint64_t bytes = all_reduce(communicator, Channel::main, {log.bytes()}, Reduction::sum)[0];
  const std::uint64_t turns =
      1 + bytes / (train_bytes_at_once * std::max<std::uint64_t>(1, placement_.sources()));
  steps_at_once_ = static_cast<Step>((range.last - log.anchor() + turns - 1) / turns);
  rounds_ = std::min(most_rounds, 1 + (bytes / turns + placement_.sources()) / bytes_of_round);
  for (std::uint32_t index = 0; index < placement_.count_on(communicator.rank()); ++index) {
    cursors_.emplace_back(log.train(index), log.anchor());
  }
  is_withheld_.resize(cursors_.size());
}

void LogGatherer::share_only(const std::function<bool(SourceId)>& is_shared) {
  for (std::uint32_t index = 0; index < is_withheld_.size(); ++index)
    is_withheld_[index] = !is_shared(placement_.source_at(communicator_.rank(), index));
}

const SpikeTrains* LogGatherer::next() {
  trains_.reset();
  if (!look_ahead()) return nullptr;
  trains_.swap(ahead_);
  return &*trains_;
}

bool LogGatherer::look_ahead() {
  if (ahead_ || rest_.empty()) return ahead_.has_value();
  Interval steps = {rest_.after + 1, rest_.after + std::min(steps_at_once_, rest_.steps())};
  if (!breaks_.empty() && breaks_.front().step <= steps.last) {
    steps.last = breaks_.front().step;
    breaks_ = breaks_.subspan(1);
  }
  rest_.after = steps.last;
  ahead_.emplace(steps, placement_.sources());
  for (std::uint64_t round = 0; round < rounds_; ++round) gather(round);
  return true;
}

void LogGatherer::gather(std::uint64_t round) {
  const auto first_index = [&](Rank rank, std::uint64_t nth) {
    return static_cast<std::uint32_t>(placement_.count_on(rank) * nth / rounds_);
  };
  const Rank own_rank = communicator_.rank();
  Bytes kept;
  std::vector<SourceId> sources;
  const auto keep = [&](Rank rank, std::uint32_t index, ByteView train) {
    if (const SourceId source = placement_.source_at(rank, index); is_kept_(source)) {
      ByteWriter(kept).array(train);
      sources.push_back(source);
    }
  };
  // Each train that is not empty, after the distance of its index from the last one's.
  Bytes shared;
  Bytes own;
  for (std::uint32_t index = first_index(own_rank, round), last = index,
                     end = first_index(own_rank, round + 1);
       index < end; ++index) {
    cursors_[index].copy(ahead_->steps(), own);
    if (own.empty()) continue;
    keep(own_rank, index, own);
    if (is_withheld_[index]) continue;
    ByteWriter(shared).varint(index - std::exchange(last, index));
    ByteWriter(shared).array(own);
  }
  const std::vector<Bytes> lists = communicator_.all_gather(Channel::main, std::move(shared));
  for (Rank rank = 0; rank < lists.size(); ++rank) {
    if (rank == own_rank) continue;
    const std::uint32_t end = first_index(rank, round + 1);
    std::uint32_t index = first_index(rank, round);
    for (ByteReader input(lists[rank]); !input.empty();) {
      const std::uint64_t distance = input.varint();
      if (distance >= end - index) throw FormatError("a gathered train is of no source");
      keep(rank, index += static_cast<std::uint32_t>(distance), input.view());
    }
  }
  kept.shrink_to_fit();
  ahead_->add(std::move(kept), [&](std::uint32_t nth) { return sources[nth]; });
}

}  // namespace checkpoint
}  // namespace spikemux
