#include "launch/serving/packed_events.hpp"

#include <algorithm>
#include <utility>

#include "launch/serving/spike_summaries.hpp"
#include "spikemux/sample.hpp"

namespace spikemux::launch {
namespace {

/// Most summaries are of a single spike, and those of one step then have the same, usual sum.
enum Kind : std::uint32_t { spike_only, usual_summary, spike_and_usual_summary, other_summary };

struct Mark {
  Step step;
  SourceId neuron;
  Kind kind;
  std::uint64_t sum;
};

/// Writes or reads a series of numbers, each as its difference from the one before.
class Series {
 public:
  void put(std::uint64_t value, ByteWriter& out) {
    const std::uint64_t rise = value - std::exchange(last_, value);
    out.varint(rise >> 63 != 0 ? ~(rise << 1) : rise << 1);
  }
  std::uint64_t get(ByteReader& in) {
    const std::uint64_t code = in.varint();
    return last_ += (code & 1) != 0 ? ~(code >> 1) : code >> 1;
  }
  std::uint64_t last() const { return last_; }

 private:
  std::uint64_t last_ = 0;
};

constexpr std::array sample_keys = {&Sample::step, &Sample::recorder, &Sample::source, &Sample::index};

void pack_step(std::span<Mark> marks, Series& usual_sums, ByteWriter& out) {
  const Mark& least = *std::ranges::min_element(
      marks, {}, [](const Mark& each) { return std::pair(each.kind == spike_only, each.sum); });
  const std::uint64_t usual = least.kind == spike_only ? usual_sums.last() : least.sum;
  usual_sums.put(usual, out);
  std::size_t count = 0;
  for (Mark each : marks) {
    if (each.kind == other_summary && each.sum == usual) each.kind = usual_summary;
    Mark* const before = count > 0 && marks[count - 1].neuron == each.neuron ? &marks[count - 1] : nullptr;
    if (before != nullptr && before->kind == spike_only && each.kind == usual_summary) {
      before->kind = spike_and_usual_summary;
    } else {
      marks[count++] = each;
    }
  }
  out.varint(count);
  SourceId neuron = 0;
  for (const Mark& each : marks.first(count)) {
    out.varint(std::uint64_t{each.neuron - std::exchange(neuron, each.neuron)} << 2 | each.kind);
    if (each.kind == other_summary) out.varint(each.sum);
  }
}

}  // namespace

void pack_events(ByteView events, ByteWriter& out) {
  ByteReader in(events);
  const auto [last_step, fired, spikes, summaries] = in.get<std::array<std::uint64_t, 4>>();
  out.varint(last_step);
  out.varint(fired);
  std::vector<Mark> marks;
  marks.reserve(spikes + summaries);
  for (std::uint64_t nth = 0; nth < spikes; ++nth) {
    const auto spike = in.get<Spike>();
    marks.push_back({spike.step, spike.source, spike_only, 0});
  }
  const std::size_t samples = (in.rest().size() - summaries * sizeof(SpikeSummary)) / sizeof(Sample);
  out.varint(samples);
  std::array<Series, sample_keys.size()> keys;
  for (std::size_t nth = 0; nth < samples; ++nth) {
    const auto sample = in.get<Sample>();
    for (std::size_t key = 0; key < keys.size(); ++key) keys[key].put(sample.*sample_keys[key], out);
    out.put(sample.value);
  }
  while (!in.empty()) {
    const auto summary = in.get<SpikeSummary>();
    marks.push_back({summary.last_step, summary.neuron, other_summary, summary.sum});
  }
  // Stable, so a spike stays before its summary. A merge sort also gains from the runs that are in order.
  std::ranges::stable_sort(marks, {},
                           [](const Mark& each) { return std::uint64_t{each.step} << 32 | each.neuron; });
  Series steps, usual_sums;
  for (auto first = marks.begin(); first != marks.end();) {
    const auto end =
        std::find_if(first, marks.end(), [&](const Mark& each) { return each.step != first->step; });
    steps.put(first->step, out);
    pack_step({std::exchange(first, end), end}, usual_sums, out);
  }
}

Bytes unpack_events(ByteReader in) {
  const std::uint64_t last_step = in.varint(), fired = in.varint();
  std::vector<Sample> samples(in.count(sizeof(double)));
  std::array<Series, sample_keys.size()> keys;
  for (Sample& sample : samples) {
    for (std::size_t key = 0; key < keys.size(); ++key)
      sample.*sample_keys[key] = static_cast<std::uint32_t>(keys[key].get(in));
    sample.value = in.get<double>();
  }
  std::vector<Spike> spikes;
  std::vector<SpikeSummary> summaries;
  for (Series steps, usual_sums; !in.empty();) {
    const auto step = static_cast<Step>(steps.get(in));
    const std::uint64_t usual = usual_sums.get(in);
    SourceId neuron = 0;
    for (std::size_t left = in.count(); left > 0; --left) {
      const std::uint64_t code = in.varint(), kind = code & 3;
      neuron += static_cast<SourceId>(code >> 2);
      if (kind == spike_only || kind == spike_and_usual_summary) spikes.push_back({step, neuron});
      if (kind != spike_only)
        summaries.push_back({neuron, step, kind == other_summary ? in.varint() : usual});
    }
  }
  Bytes events;
  ByteWriter out(events);
  out.put(std::array<std::uint64_t, 4>{last_step, fired, spikes.size(), summaries.size()});
  out.raw(std::as_bytes(std::span(spikes)));
  out.raw(std::as_bytes(std::span(samples)));
  out.raw(std::as_bytes(std::span(summaries)));
  return events;
}

}  // namespace spikemux::launch
