#include "exchange/tables/setup/tally.hpp"

#include <algorithm>
#include <array>

#include "exchange/tables/setup/cells.hpp"
#include "exchange/tables/setup/row_sum.hpp"

namespace spikemux::tables {
namespace {

constexpr std::size_t sources_between_checks = 2048;

}  // namespace

Tally::Tally(std::uint64_t sources, Worker writers) : sources_(sources), lists_(writers) {}

Tally::Tally(std::span<Tally* const> parts) : Tally(parts[0]->sources_, 1) {
  for (const Tally* part : parts) connections_ += part->connections_;
  const auto with_array = std::ranges::find_if(parts, &Tally::has_array);
  if (with_array == parts.end()) {
    std::vector<const PackedRows*> lists;
    for (const Tally* part : parts) lists.push_back(&part->lists_[0].folded);
    settle_list(sum_rows(lists));
    return;
  }
  array_ = (*with_array)->release_array();
  has_array_ = true;
  for (const Tally* part : parts) {
    if (part != *with_array)
      part->for_each([&](SourceId source, std::uint32_t count) { array_[source] += count; });
  }
  settle_array();
}

void Tally::add(Worker writer, std::span<const SourceId> sources) {
  List& list = lists_[writer];
  while (!sources.empty() && !has_array()) {
    const std::size_t limit = most_unsorted(list.folded.size());
    const std::size_t taken = std::min({sources.size(), limit - list.unsorted, sources_between_checks});
    list.connections += taken;
    if (list.unsorted + taken > list.room.size()) list.grow(std::min(2 * list.connections, limit));
    list.append(sources.first(taken));
    sources = sources.subspan(taken);
    if (list.unsorted == limit) list.fold();
    if (!array_pays(list)) continue;
    std::call_once(array_made_, [&] {
      array_ = LargeArray<std::uint32_t>(sources_, RaggedEnd::small_pages);
      has_array_.store(true, std::memory_order_release);
    });
  }
  if (!has_array()) return;
  spill(list);
  list.connections += sources.size();
  raise_cells(array_.data(), sources, lists_.size() > 1, [](std::size_t, std::uint32_t) {});
}

void Tally::List::grow(std::size_t size) {
  LargeArray<SourceId> larger(size, RaggedEnd::small_pages);
  std::ranges::copy(sources(), larger.data());
  room = std::move(larger);
}

void Tally::List::append(std::span<const SourceId> more) {
  std::ranges::copy(more, room.data() + unsorted);
  unsorted += more.size();
}

void Tally::List::fold() {
  folded = sum_rows(std::array<const PackedRows*, 1>{&folded}, sources());
  unsorted = 0;
}

/// The sources must also fill a fair part of their range, and of all: the array's pages are large.
bool Tally::array_pays(const List& list) const {
  if (list.folded.size() == 0) return false;
  const std::uint64_t range = list.folded.highest_source() - list.folded.lowest_source() + 1;
  const std::uint64_t seen_by_all = std::min(range, list.folded.size() * lists_.size());
  return takes_array(static_cast<double>(list.connections * lists_.size()), static_cast<double>(range)) &&
         seen_by_all * 4 >= range && seen_by_all * 16 >= sources_;
}

void Tally::spill(List& list) {
  if (list.room.size() == 0) return;
  const bool shared = lists_.size() > 1;
  list.folded.for_each([&](SourceId source, std::uint32_t count) {
    shared ? fetch_add<true>(array_[source], count) : fetch_add<false>(array_[source], count);
  });
  raise_cells(array_.data(), list.sources(), shared, [](std::size_t, std::uint32_t) {});
  list = {.folded = {}, .room = {}, .connections = list.connections};
}

void Tally::settle() {
  for (const List& list : lists_) connections_ += list.connections;
  if (has_array()) {
    for (List& list : lists_) spill(list);
    return settle_array();
  }
  std::vector<const PackedRows*> folded;
  List& first = lists_[0];
  std::size_t unsorted = 0;
  for (const List& list : lists_) {
    folded.push_back(&list.folded);
    unsorted += list.unsorted;
  }
  if (unsorted > first.room.size()) first.grow(unsorted);
  for (List& list : std::span(lists_).subspan(1)) {
    first.append(list.sources());
    list.room = {};
  }
  settle_list(sum_rows(folded, first.sources()));
}

void Tally::settle_array() {
  const std::uint32_t* cells = array_.data();
  for (end_ = sources_; end_ > 0 && cells[end_ - 1] == 0;) --end_;
  while (lowest_ < end_ && cells[lowest_] == 0) ++lowest_;
  size_ = range() - std::count(cells + lowest_, cells + end_, 0U);
}

void Tally::settle_list(PackedRows rows) {
  size_ = rows.size();
  if (size_ > 0) {
    lowest_ = rows.lowest_source();
    end_ = rows.highest_source() + std::uint64_t{1};
  }
  lists_ = std::vector<List>(1);
  lists_[0].folded = std::move(rows);
}

}  // namespace spikemux::tables
