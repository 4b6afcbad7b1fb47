// A small host whose state and spikes depend on every earlier step.
#pragma once

#include <algorithm>
#include <functional>

#include "spikemux/run.hpp"

namespace spikemux::test {

struct ToyModel {
  std::uint64_t sources = 101;
  std::uint64_t seed = 1;
  std::uint64_t fires_one_in = 8;
  std::size_t largest_item_words = 40;
  Step interval_steps = 5;
  Step first_sampled_step = 1;
  Step crowded_step = 0;           ///< If an interval ends with it, each source then has 3,000 samples more.
  Step kicked_from = max_step;     ///< From this step on it behaves otherwise. It changes the digest.
  bool replays = false;            ///< It lets checkpoints be brief, though they leave nothing out.
  Step disturbed_from = max_step;  ///< Like a kick, but from outside the model, so the digest stays.
  Step early_end = max_step;       ///< Likewise.
  bool has_slices = false;         ///< Each link then has all state.
};

class Toy final : public PortionedSimulation, Replayer {
 public:
  /// Without a communicator it is the only process.
  Toy(const ToyModel& model, Placement placement, Communicator* communicator)
      : model_(model),
        placement_(std::move(placement)),
        communicator_(communicator),
        rank_(communicator != nullptr ? communicator->rank() : 0),
        states_(placement_.count_on(rank_)) {}

  std::function<void()> before_load = [] {};
  std::function<void(SourceId, Slices)> on_shortcut = [](SourceId, Slices) {};

  Digest connect() override { return mix(model_.seed + (max_step - model_.kicked_from)); }

  Step last_step() const override { return model_.early_end; }
  Digest history(Step step) const override {
    return step >= model_.disturbed_from ? model_.disturbed_from : 0;
  }
  void reset() override {
    for (std::uint32_t i = 0; i < states_.size(); ++i) states_[i] = mix(model_.seed + source(i));
    totals_ = {0, 0};
  }

  void load(Step /*step*/, ItemReader& items) override {
    before_load();
    Bytes item;
    for (std::uint32_t i = 0; i < states_.size(); ++i) {
      items.read(source(i), item);
      states_[i] = ByteReader(item).get<std::uint64_t>();
      if (item != item_of(i)) throw Error("an item came back changed");
    }
    totals_ = {0, 0};
  }

  void save(ItemWriter& items) override {
    for (std::uint32_t i = states_.size(); i-- > 0;) items.add(source(i), item_of(i));
  }

  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override {
    samples_.clear();
    fired_.clear();
    crowding_ = interval.last == model_.crowded_step ? 0 : states_.size();
    for (std::uint32_t i = 0; i < states_.size(); ++i) {
      for (Step step = interval.first; step <= interval.last; ++step) {
        states_[i] =
            mix(states_[i] + step + (step >= std::min(model_.kicked_from, model_.disturbed_from) ? 1 : 0));
        if (step % 3 == 1 && step >= model_.first_sampled_step && source(i) % 50 == 0) {
          for (const std::uint32_t recorder : {0xfffffff0U, 7U}) {
            samples_.push_back(
                {step, recorder, source(i), step % 2, static_cast<double>(states_[i]) / recorder});
          }
        }
        if (states_[i] % model_.fires_one_in != 0) continue;
        fired_.push_back({step, source(i)});
        totals_[0] += 1;
        totals_[1] += states_[i];
      }
    }
    record.insert(record.end(), fired_.begin(), fired_.end());
    return exchange(ballot);
  }

  bool take_portion(std::vector<Sample>& samples) override {
    samples.insert(samples.end(), samples_.begin(), samples_.end());
    if (crowding_ == states_.size()) return false;
    samples_.clear();
    for (std::uint32_t index = 0; index < 3000; ++index)
      samples.push_back({model_.crowded_step, ~0U, source(crowding_), index,
                         static_cast<double>(states_[crowding_] % (index + 1))});
    return ++crowding_ < states_.size();
  }

  void close() override { exchange({}); }
  Totals totals() const override { return totals_; }
  Replayer* replayer() override { return model_.replays ? this : nullptr; }

 private:
  std::uint64_t replayable_bytes() const override { return 0; }
  std::span<const Spike> fired() const override { return fired_; }
  void save_brief(ItemWriter& items) override { save(items); }
  bool has_slices() const override { return model_.has_slices; }
  void save_slices(Slices /*slices*/, ItemWriter& items) override { save(items); }
  void load_brief(Step step, ItemReader& items) override { load(step, items); }

  void replay(const Past& past) override {
    if (past.base != nullptr) load(past.base_step, *past.base);
    std::span<const Shortcut> ahead = past.shortcuts;
    while (const SpikeTrains* spikes = past.next_spikes()) {
      if (ahead.empty() || ahead.front().step != spikes->steps().last) continue;
      Bytes item;
      for (std::uint32_t index = 0; index < states_.size(); ++index) {
        if (!ahead.front().has(source(index))) continue;
        ahead.front().items->read(source(index), item);
        on_shortcut(source(index), ahead.front().slices);
      }
      ahead = ahead.subspan(1);
    }
  }

  void make_whole(ItemReader& brief, ItemWriter& whole) override {
    load(0, brief);
    save(whole);
  }

  SourceId source(std::uint32_t index) const { return placement_.source_at(rank_, index); }

  Bytes item_of(std::uint32_t index) const {
    Bytes item;
    const std::size_t words = 1 + mix(source(index)) % model_.largest_item_words;
    for (std::size_t word = 0; word < words; ++word) ByteWriter(item).put(states_[index] + word);
    return item;
  }

  Ballot exchange(Ballot ballot) {
    if (communicator_ == nullptr) return ballot;
    const auto encode = [](const Ballot& value) {
      return Bytes(bytes_of(value).begin(), bytes_of(value).end());
    };
    const Bytes tally =
        communicator_->all_reduce(Channel::main, encode(ballot), [&](Bytes& total, ByteView part) {
          auto merged = ByteReader(total).get<Ballot>();
          merged.merge(ByteReader(part).get<Ballot>());
          total = encode(merged);
        });
    return ByteReader(tally).get<Ballot>();
  }

  ToyModel model_;
  Placement placement_;
  Communicator* communicator_;
  Rank rank_;
  std::vector<std::uint64_t> states_;
  Totals totals_;
  std::vector<Spike> fired_;
  std::vector<Sample> samples_;
  std::size_t crowding_ = 0;  // the source whose portion of the crowded step is next
};

struct Expected {
  std::vector<Spike> record;
  std::vector<Sample> samples;
  Digest record_digest = 0;
  Totals totals;
};

/// Straight through on one process, without run().
inline Expected simulate_plainly(const ToyModel& model, Step last_step) {
  Toy toy(model, Placement::round_robin(model.sources, 1), nullptr);
  toy.reset();
  Expected expected;
  for (Step step = 0; step < last_step; step += model.interval_steps) {
    toy.advance({step + 1, std::min(step + model.interval_steps, last_step)}, {}, expected.record);
    while (toy.take_portion(expected.samples)) continue;
  }
  std::sort(expected.samples.begin(), expected.samples.end());
  std::sort(expected.record.begin(), expected.record.end());
  for (const Spike spike : expected.record) expected.record_digest += digest_of(spike);
  expected.totals = toy.totals();
  return expected;
}

}  // namespace spikemux::test
