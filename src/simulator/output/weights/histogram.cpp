#include <fmt/format.h>

#include <charconv>
#include <numeric>

#include "base/affordable_threads.hpp"
#include "simulator/model/values/names.hpp"
#include "simulator/output/destination.hpp"
#include "simulator/output/weights/summaries.hpp"
#include "simulator/synapses/individual.hpp"

namespace spikemux::sim {
namespace {

constexpr std::uint32_t most_bins = 100'000;

struct Range {
  double low = infinity;
  double high = -infinity;
};

std::optional<double> number_in(std::string_view text) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(number) : std::nullopt;
}

Range range_in(std::string_view text) {
  const std::size_t comma = text.find(',');
  const auto low = number_in(text.substr(0, comma));
  const auto high = comma == std::string_view::npos ? std::nullopt : number_in(text.substr(comma + 1));
  if (low && high && *low < *high && std::isfinite(*high - *low)) return {*low, *high};
  throw InputError("--range takes two ascending numbers such as 0,100, not " + in_quotes(text));
}

/// Those that learning does not pass, ascending.
std::vector<double> bounds_of_rule(const SynapseTypeSpec& type) {
  if (!learns(type)) return {};
  const auto [low, high] = weight_range(widest(type));
  if (std::isinf(low) || std::isinf(high)) return {std::isinf(low) ? high : low};
  return {low, high};
}

/// Where the weights span none, it is NumPy's.
Range range_of_weights(const WeightScan& scan, Worker workers) {
  struct alignas(64) OwnRange : Range {};
  std::vector<OwnRange> ranges(workers);
  const auto widen = [](Range& range, double low, double high) {
    range = {std::min(range.low, low), std::max(range.high, high)};
  };
  scan(
      workers,
      [&](Worker worker, SourceId, SourceId, double weight, double) {
        widen(ranges[worker], weight, weight);
      },
      [](Worker) {});
  Range all;
  for (const Range& range : ranges) widen(all, range.low, range.high);
  if (all.low > all.high) return {0, 1};
  return all.low < all.high ? Range{all.low + 0.0, all.high + 0.0}
                            : Range{all.low - 0.5, all.high + 0.5};  // never -0
}

class Bins {
 public:
  Bins(Range range, std::uint32_t bins) : width_((range.high - range.low) / bins) {
    for (std::uint32_t bin = 0; bin < bins; ++bin) edges_.push_back(bin * width_ + range.low);
    edges_.push_back(range.high);
    if (std::ranges::is_sorted(edges_) && std::ranges::adjacent_find(edges_) == edges_.end()) return;
    throw InputError(fmt::format("the range from {} to {} is too narrow for {} bins; give a wider --range",
                                 range.low, range.high, bins));
  }

  std::span<const double> edges() const { return edges_; }

  /// 0 below the first bin, and then from 1. Only the last bin includes its upper edge.
  std::size_t row_of(double weight) const {
    if (weight < edges_.front()) return 0;
    if (!(weight <= edges_.back())) return edges_.size();
    const std::size_t last = edges_.size() - 2;
    auto bin = std::min(static_cast<std::size_t>((weight - edges_.front()) / width_), last);
    while (weight < edges_[bin]) --bin;  // The division rounds, and so did the edges.
    while (bin < last && weight >= edges_[bin + 1]) ++bin;
    return bin + 1;
  }

 private:
  double width_;
  std::vector<double> edges_;
};

/// By row, and then by bound. `type_wmax` is NaN unless synapses may have their own in its place.
std::vector<std::uint64_t> count_weights(const Bins& bins, std::span<const double> bounds, double type_wmax,
                                         const WeightScan& scan, Worker workers) {
  constexpr std::size_t gap = 16;  // so that no two workers write to one cache line
  const std::size_t rows = bins.edges().size() + 1, size = rows + bounds.size();
  std::vector<std::uint64_t> counts(workers * (size + gap));
  const auto add = [&](Worker worker, SourceId, SourceId, double weight, double own_wmax) {
    std::uint64_t* own = &counts[worker * (size + gap)];
    ++own[bins.row_of(weight)];
    for (std::size_t i = 0; i < bounds.size(); ++i) {
      const bool is_wmax = bounds[i] != 0 && !std::isnan(type_wmax);
      own[rows + i] += weight == (!is_wmax ? bounds[i] : std::isnan(own_wmax) ? type_wmax : own_wmax) ? 1 : 0;
    }
  };
  scan(workers, add, [](Worker) {});
  for (std::size_t i = size + gap; i < counts.size(); ++i) counts[i % (size + gap)] += counts[i];
  counts.resize(size);
  return counts;
}

}  // namespace

void export_weight_histogram(const std::function<SynapseTypeSpec()>& type_as_saved,
                             const WeightSummary& request, const WeightScan& scan,
                             const std::filesystem::path& output) {
  const std::uint32_t size = request.bins.value_or(0);
  if (size < 1 || size > most_bins)
    throw InputError(fmt::format("--histogram takes 1 to {} bins, not {}", most_bins, size));
  const auto workers = affordable_threads();
  OutputStream out(output);
  const Range asked = request.range ? range_in(*request.range) : Range();
  const SynapseTypeSpec type = type_as_saved();
  const std::vector<double> bounds = bounds_of_rule(type);
  const Bins bins(request.range        ? asked
                  : bounds.size() == 2 ? Range{bounds[0], bounds[1]}
                                       : range_of_weights(scan, workers),
                  size);
  const double type_wmax = find_individual(type, "Wmax") != nullptr ? bound_of(type).value_or(NAN) : NAN;
  const std::vector<std::uint64_t> counts = count_weights(bins, bounds, type_wmax, scan, workers);
  const std::uint64_t total = std::reduce(counts.begin(), counts.begin() + size + 2);
  auto count = counts.begin();
  const auto write = [&](std::string_view kind, double low, double high) {
    const double share = total > 0 ? static_cast<double>(*count) / static_cast<double>(total) : std::nan("");
    out.write(fmt::format("{},{},{},{},{}\n", kind, low, high, *count++, share));
  };
  const std::span<const double> edges = bins.edges();
  out.write("kind,low,high,count,share\n");
  write("below", -infinity, edges.front());
  for (std::uint32_t bin = 0; bin < size; ++bin) write("bin", edges[bin], edges[bin + 1]);
  write("above", edges.back(), infinity);
  for (const double bound : bounds) write("at_bound", bound, bound);
  out.finish();
}

}  // namespace spikemux::sim
