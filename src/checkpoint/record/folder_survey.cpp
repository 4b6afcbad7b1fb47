#include "checkpoint/record/folder_survey.hpp"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/record/check_times.hpp"
#include "checkpoint/record/copy_places.hpp"

namespace spikemux::checkpoint {
namespace {

/// Opening a file costs as much as reading this.
constexpr std::uint64_t least_counted_bytes = 64 << 10;

/// A list that is only inferred from names gives no precedence, and vouches for nothing.
std::optional<MarkFile> mark_with_lists(const Context& context, const std::vector<std::string>& names) {
  std::optional<MarkFile> file = newest_mark_file(context.disk, context.folder, names);
  if (file && !file->content.run.is_named) file.reset();
  return file;
}

/// Damage in a copy that the record's safety rests on must be found by the recovery, or the next lost disk
/// could take the last one.
bool must_read_stripes(const Context& context) {
  return !context.follows_live_move && !(context.site() == 0 && can_do_without_first(context));
}

/// The step after which the survey leaves the site's segments unread.
Step unread_after(const Context& context, const RecordFacts& facts) {
  if (context.follows_live_move) return 0;
  return context.puts_off_stripes || !must_read_stripes(context) ? facts.head_end : max_step;
}

void set_aside(Disk& disk, std::span<const Path> segments) {
  for (const Path& file : segments) {
    try {
      disk.rename(file, Path(file) += damaged_suffix);
    } catch (const BrokenFile&) {  // this epoch's segments will outrank it
    }
  }
}

}  // namespace

void reinstate_intact_segments(const Context& context) {
  const Path folder = record_in(context.folder);
  for (const std::string& name : context.disk.list(folder)) {
    if (!name.ends_with(damaged_suffix)) continue;
    const Path former = former_name(name);
    const std::optional<SegmentId> id = segment_named(former);
    if (!id) continue;
    try {
      SegmentReader segment(SealedFile(context.disk, folder / name, FileKind::segment), *id);
      segment.verify();
      if (is_same_run(context.run(), segment.run())) context.disk.rename(folder / name, folder / former);
    } catch (const Damage&) {  // as its name says
    }
  }
}

FolderSurvey::FolderSurvey(const Context& context, const SearchPath& folders, Epoch marked,
                           const std::set<Path>& distrusted, RunObserver& observer)
    : context_(context), marked_(marked) {
  const std::vector<std::string> names =
      context.leads() ? list_record(context.disk, context.folder) : std::vector<std::string>();
  mark_ = mark_with_lists(context, names);
  survey_own(names, distrusted, observer);
  if (std::ranges::any_of(folders, &SearchedFolder::of_origin)) survey_origin(observer);
}

void FolderSurvey::survey_own(const std::vector<std::string>& names, const std::set<Path>& distrusted,
                              RunObserver& observer) {
  const CheckRules rules(context_.record_policy);
  check_times_ = {.all_since = rules.now()};
  StepRange spared;
  const std::optional<RecordFacts> facts = mark_ ? mark_->content.record : std::nullopt;
  if (facts && is_same_run(context_.run(), mark_->content.run)) {
    spared = {unread_after(context_, *facts), std::min(facts->held, rules.spared_through(facts->checks))};
    check_times_ = rules.after_recovery(facts->checks);
  }

  std::array<std::vector<SegmentId>, both_series.size()> seen;
  std::vector<SegmentFile> files;
  for (const Series series : both_series) {
    std::vector<SegmentId>& listed = seen.at(static_cast<std::size_t>(series)) =
        earlier_segments(names, series);
    for (const SegmentId& id : spare(listed, series, spared, distrusted)) files.push_back({id, series});
  }
  if (spared_[0].empty() && spared_[1].empty()) check_times_ = {.all_since = rules.now()};

  const std::map<SegmentFile, std::uint64_t> passed = read_back_together(context_, files);
  while (!files.empty()) {
    bool has_any_vanished = false;
    for (const SegmentFile& file : std::exchange(files, {})) {
      if (const auto known = passed.find(file); known != passed.end()) {
        add_own({.id = file.id, .bytes = known->second, .series = file.series});
      } else if (!examine(file, observer)) {
        has_any_vanished = true;
      }
    }
    // A replaced process may still be merging segments. If one vanishes, a larger one has appeared.
    for (std::size_t series = 0; has_any_vanished && series < seen.size(); ++series) {
      const std::set<SegmentId> known(seen[series].begin(), seen[series].end());
      for (const SegmentId& id :
           earlier_segments(context_.disk.list(record_in(context_.folder)), both_series[series])) {
        if (known.contains(id)) continue;
        seen[series].push_back(id);
        files.push_back({id, both_series[series]});
      }
    }
  }
}

std::vector<SegmentId> FolderSurvey::earlier_segments(const std::vector<std::string>& names,
                                                      Series series) const {
  std::vector<SegmentId> segments = parse_all<SegmentId>(names, series);
  std::erase_if(segments, [&](const SegmentId& id) { return id.epoch >= context_.epoch; });
  return segments;
}

std::vector<SegmentId> FolderSurvey::spare(std::vector<SegmentId> segments, Series series, StepRange steps,
                                           const std::set<Path>& distrusted) {
  const auto index = static_cast<std::size_t>(series);
  if (steps.empty() || index >= mark_.value().content.lists.size()) return segments;
  const SegmentList& list = mark_.value().content.lists[index];
  const Path folder = record_in(context_.folder);
  const Step through = std::min(steps.last, before_newest(segments, series));
  std::vector<SegmentId> spared;
  std::erase_if(segments, [&](const SegmentId& id) {
    const bool is_spared = id.range.after >= steps.after && id.range.last <= through &&
                           !list.steps_of(id).empty() &&
                           (distrusted.empty() || !distrusted.contains(folder / id.name(series)));
    if (is_spared) spared.push_back(id);
    return is_spared;
  });

  std::vector<SegmentId> rows;
  for (const SegmentPiece& piece : list.cover(spared, {0, through}, Gaps::skip)) {
    const SegmentId& id = spared[piece.segment];
    spared_.at(index).push_back({folder, {id, series}, piece.range});
    if (rows.empty() || rows.back().epoch != id.epoch || rows.back().range.last < piece.range.after)
      rows.push_back({piece.range, id.epoch});
    rows.back().range.last = piece.range.last;
  }
  for (const SegmentId& row : rows) add_own({.id = row, .series = series});
  return segments;
}

/// The segments that end after this step are the newest, which are read in any case.
Step FolderSurvey::before_newest(std::span<const SegmentId> segments, Series series) const {
  std::vector<SegmentId> newest_last(segments.begin(), segments.end());
  std::ranges::sort(newest_last, {}, [](const SegmentId& id) { return id.range.last; });
  for (std::uint64_t bytes = 0; !newest_last.empty(); newest_last.pop_back()) {
    if (bytes >= context_.record_policy.newest_bytes) return newest_last.back().range.last;
    try {
      const auto file = context_.disk.open(SegmentFile{newest_last.back(), series}.path(context_));
      bytes += std::max(least_counted_bytes, file ? file->size() : 0);
    } catch (const BrokenFile&) {  // for its reader to tell
    }
  }
  return 0;
}

bool FolderSurvey::examine(const SegmentFile& file, RunObserver& observer) {
  std::optional<Damage> damage;
  try {
    SegmentReader reader(context_.disk, record_in(context_.folder), file.id, file.series);
    require_own_run(context_.run(), reader.run(), reader.file().path());
    reader.verify();
    reader.file().sync();
    add_own({.id = file.id, .bytes = reader.file().size(), .series = file.series});
    return true;
  } catch (const Damage& found) {
    damage = found;
  }
  if (has_vanished(context_.disk, damage->file)) return false;
  observer.on_notice(damage->what());
  damaged_.push_back({.id = file.id, .lister = context_.rank(), .series = file.series});
  (damage->is_unread ? unread_ : spoilt_).push_back(damage->file);
  return true;
}

void FolderSurvey::add_own(FoundSteps found) {
  found.lister = context_.rank();
  found.steps = found.id.range;
  const auto series = static_cast<std::size_t>(found.series);
  const bool has_list =
      mark_ && marked_ != 0 && mark_->mark.epoch == marked_ && series < mark_->content.lists.size();
  const std::vector<StepRange> listed =
      has_list ? mark_->content.lists[series].steps_of(found.id) : std::vector<StepRange>();
  if (listed != std::vector{found.steps}) found_.push_back(found);
  found.is_listed = 1;
  for (const StepRange steps : listed) found_.emplace_back(found).steps = steps;
}

void FolderSurvey::survey_origin(RunObserver& observer) {
  const Origin& origin = context_.origin.value();
  const Path folder = record_in(origin.folder);
  for (const Series series : both_series) {
    std::set<SegmentId> seen;
    // The origin may still be running, and merging segments.
    for (bool has_any_vanished = true; std::exchange(has_any_vanished, false);) {
      for (const SegmentId& id : parse_all<SegmentId>(context_.disk.list(folder), series)) {
        if (id.range.after >= origin.step || !seen.insert(id).second) continue;
        try {
          SegmentReader reader(context_.disk, folder, id, series);
          if (reader.run().digest != origin.model) continue;
          reader.verify();
          found_.push_back({.id = id,
                            .steps = {id.range.after, std::min(id.range.last, origin.step)},
                            .bytes = reader.file().size(),
                            .lister = context_.rank(),
                            .series = series,
                            .of_origin = 1});
        } catch (const Damage& damage) {
          if (has_vanished(context_.disk, damage.file)) {
            has_any_vanished = true;
          } else {
            observer.on_notice(damage.what());
          }
        }
      }
    }
  }
}

std::vector<StoredPiece> FolderSurvey::pieces_of(const FoundSteps& found, StepRange range) const {
  if (found.is_row()) return pieces_within(spared_.at(static_cast<std::size_t>(found.series)), range);
  const Path& run_folder = found.of_origin != 0 ? context_.origin.value().folder : context_.folder;
  return {{record_in(run_folder), {found.id, found.series}, range}};
}

std::vector<SegmentFile> FolderSurvey::unread_files() const {
  std::vector<SegmentFile> files;
  for (const std::vector<StoredPiece>& pieces : spared_) {
    for (const StoredPiece& piece : pieces) files.push_back(piece.file);
  }
  return files;
}

std::vector<SegmentFile> FolderSurvey::put_off_files() const {
  return must_read_stripes(context_) ? unread_files() : std::vector<SegmentFile>();
}

void FolderSurvey::set_damaged_aside() const {
  set_aside(context_.disk, spoilt_);
  // Only a keeper gets copies in their place. Elsewhere, readers would go on trying them.
  if (!context_.is_keeper(context_.site())) set_aside(context_.disk, unread_);
  if (context_.leads()) context_.disk.sync_folder(record_in(context_.folder));
}

}  // namespace spikemux::checkpoint
