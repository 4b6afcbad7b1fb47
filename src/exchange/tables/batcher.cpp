#include "exchange/tables/batcher.hpp"

#include <algorithm>
#include <utility>

#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

constexpr std::size_t longest_batch = 256;
constexpr std::size_t fewest_hits = 1024;
constexpr std::size_t most_hits = 8192;
constexpr std::size_t hits_per_type = 32;
constexpr std::size_t hits_ahead = 64;

}  // namespace

Batcher::Batcher(const Tables& tables)
    : tables_(tables),
      enough_hits_(std::clamp(tables.slot_counts.size() * hits_per_type, fewest_hits, most_hits)),
      ends_(tables.slot_counts.size()) {}

std::vector<Hit>& Batcher::restart() {
  for (const SynapseType type : types_) ends_[type] = 0;
  types_.clear();
  hits_.clear();
  next_type_ = next_hit_ = fetched_hits_ = 0;
  return hits_;
}

void Batcher::sort_by_type() {
  for (const Hit& hit : hits_) {
    const SynapseType type = section_of(hit).type;
    if (ends_[type]++ == 0) types_.push_back(type);
  }
  if (types_.size() < 2) return;
  std::uint32_t start = 0;
  for (const SynapseType type : types_) start += std::exchange(ends_[type], start);
  sorted_.resize(hits_.size());
  for (const Hit& hit : hits_) sorted_[ends_[section_of(hit).type]++] = hit;
  hits_.swap(sorted_);
}

detail::RowBatch Batcher::next() {
  while (next_type_ < types_.size()) {
    const SynapseType type = types_[next_type_];
    const std::size_t length = std::min(ends_[type] - next_hit_, longest_batch);
    prefetch_rows(next_hit_ + length + hits_ahead);
    const std::size_t rows = resolve(std::span(hits_).subspan(next_hit_, length));
    next_hit_ += length;
    if (next_hit_ == ends_[type]) ++next_type_;
    if (rows > 0) return {type, std::span(rows_).first(rows)};
  }
  return {};
}

void Batcher::prefetch_rows(std::size_t end) {
  const bool lacks_source = tables_.grouping == Grouping::per_thread;
  end = std::min(end, hits_.size());
  for (const Hit& hit : std::span(hits_).first(end).subspan(fetched_hits_)) {
    const RowTable& table = tables_.rows[hit.table];
    prefetch(table.address_of(hit.row));
    if (lacks_source) prefetch(&table.listed_source(section_of(hit), hit.row));
  }
  fetched_hits_ = end;
}

/// Reads the hits' rows into `rows_`, leaves out the empty ones, and returns how many remain.
std::size_t Batcher::resolve(std::span<const Hit> hits) {
  if (rows_.size() < hits.size()) rows_.resize(std::bit_ceil(hits.size()));
  const bool lacks_source = tables_.grouping == Grouping::per_thread;
  std::size_t rows = 0;
  std::uint64_t deliveries = 0;
  for (const Hit& hit : hits) {
    const RowTable& table = tables_.rows[hit.table];
    const Section& section = table.sections()[hit.section];
    const Row row =
        table.read(section, hit.row, lacks_source ? table.listed_source(section, hit.row) : hit.spike.source);
    RowSpike& out = rows_[rows];
    out.first = row.first;
    out.count = row.count;
    out.id = row.id;
    out.source = row.source;
    out.step = hit.spike.step;
    rows += row.count > 0 ? 1 : 0;
    deliveries += row.count;
  }
  deliveries_ += deliveries;
  return rows;
}

std::size_t Batcher::bytes() const {
  return (hits_.capacity() + sorted_.capacity()) * sizeof(Hit) + rows_.capacity() * sizeof(RowSpike) +
         (types_.capacity() + ends_.capacity()) * sizeof(std::uint32_t);
}

double Batcher::bytes_for(double hits) {
  return 3 * sizeof(Hit) * std::min<double>(hits, fewest_hits) +
         sizeof(RowSpike) * std::min<double>(hits, longest_batch);
}

}  // namespace spikemux::tables
