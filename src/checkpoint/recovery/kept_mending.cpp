#include "checkpoint/recovery/kept_mending.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/files/kept_notes.hpp"
#include "checkpoint/files/lenient_disk.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/recovery/missing_copies.hpp"
#include "checkpoint/saving/anchor_copy.hpp"
#include "checkpoint/saving/keeping.hpp"
#include "checkpoint/saving/removal.hpp"
#include "checkpoint/saving/spare_room.hpp"

namespace spikemux::checkpoint {
namespace {

struct SurveyedState {
  Link link;
  bool is_link = false;  ///< Of a chain.
  PartSurvey parts = {};
};

/// A checkpoint and all that it builds on, with every part on some disk. Empty if there is none.
using Version = std::vector<SurveyedState>;

/// One step's folder, which is laid out like a run's. All calls are collective.
class KeptStep final : private RunObserver {
 public:
  /// The folder of `kept` is the step's, and its disk is `disk`.
  KeptStep(const Context& kept, LenientDisk& disk, Step step, const std::set<Path>& distrusted,
           RunObserver& observer, SendingPace* pace)
      : kept_(kept),
        disk_(disk),
        folders_(search_path(kept, false)),
        step_(step),
        distrusted_(distrusted),
        observer_(observer),
        pace_(pace) {}

  /// Reads all files of the newest. The folder may hold several, if a recovery has stored the step anew.
  Version find_version() {
    const std::vector<CheckpointId> ids = list_ids();
    for (const CheckpointId& id : ids) {
      if (id.step != step_) continue;
      if (Version version = version_of(id, ids); !version.empty()) return version;
    }
    return {};
  }

  /// False if any still lacks a copy. `previous` is the folder of a step that has just been mended, or empty.
  bool add_copies(Version& version, SpareRoom& room, const Path& previous) const {
    bool has_all = true;
    for (SurveyedState& state : version) {
      remove_drafts(state.link);
      if (state.is_link ? state.parts.is_twice_and_apart : state.parts.has_all_copies) continue;
      has_all = add_copies(state, room) && has_all;
      if (!previous.empty()) share_files(state.link, previous);
    }
    return has_all;
  }

  /// All that `version` does not need. Without one, the folder goes too.
  void remove_all_but(const Version& version) const {
    Removal removal(kept_);
    for (const StateKind kind : all_state_kinds) {
      const auto is_needless = [&](const CheckpointId& id) {
        return std::ranges::none_of(version, [&](const SurveyedState& state) {
          return kind == StateKind::base || (state.link.id == id && state.link.kind() == kind);
        });
      };
      removal.add_earlier(is_needless, kind);
    }
    removal.carry_out(kept_.channel);
    if (holds_anywhere(kept_.communicator, kept_.channel, has_met_damage_) && kept_.leads())
      std::ranges::for_each(version, [&](const SurveyedState& state) { remove_damaged_files(state.link); });
    if (!version.empty() || !kept_.leads()) return;
    for (auto kind = all_state_kinds.rbegin(); kind != all_state_kinds.rend(); ++kind) {
      for (const Path& states : {copies_in(kept_.folder, *kind), states_in(kept_.folder, *kind)})
        discard(kept_.disk, states);
    }
    discard(kept_.disk, kept_.folder);
  }

 private:
  void on_notice(const std::string& text) override {
    has_met_damage_ = true;
    observer_.on_notice(text);
  }

  std::vector<CheckpointId> list_ids() const {
    std::vector<CheckpointId> ids;
    for (const Path& states : states_and_copies_in(kept_.folder, StateKind::checkpoint)) {
      if (!kept_.leads()) break;
      std::ranges::copy(parse_all<CheckpointId>(list_unless_broken(kept_.disk, states)),
                        std::back_inserter(ids));
    }
    return reduce_lists(kept_.communicator, kept_.channel, sorted(ids), [](auto& total, const auto& other) {
      total.insert(total.end(), other.begin(), other.end());
      sort_newest_first(total);
    });
  }

  static std::vector<CheckpointId> sorted(std::vector<CheckpointId> ids) {
    sort_newest_first(ids);
    return ids;
  }

  /// False, and adds nothing, if a part is missing.
  bool add_to(Version& version, SurveyedState state) {
    state.parts = survey_parts(kept_, folders_, state.link.id, distrusted_, *this, state.link.kind());
    if (!state.parts.missing.empty()) return false;
    version.push_back(std::move(state));
    return true;
  }

  Version version_of(const CheckpointId& id, std::span<const CheckpointId> ids) {
    Version version;
    if (!add_to(version, {{id}})) return {};
    const Chain chain = version.front().parts.chain;
    for (const Link& link : chain.links) {
      if (link.id.step > 0 && !add_to(version, {link, true})) return {};
    }
    const Step anchor = chain.empty() ? version.front().parts.anchor.value_or(0) : 0;
    if (anchor == 0) return version;
    for (const CheckpointId& other : ids) {
      if (other.step != anchor || !add_to(version, {{other}})) continue;
      if (!version.back().parts.anchor) return version;
      version.pop_back();
    }
    return {};
  }

  bool add_copies(SurveyedState& state, SpareRoom& room) const {
    auto& [link, is_link, parts] = state;
    if (kept_.sites.count() == 1) return add_copies_on_one_site(link, parts, room);
    const CopyLayout& usual = is_link ? kept_.ring.layout_for(link) : kept_.ring.layout_for(parts.chain);
    const std::optional<MissingCopies> plan = plan_missing_copies(kept_, parts, usual);
    if (!plan || !take(room, parts, plan->transfers)) return false;
    if (!offer_parts(kept_, {{link, &parts, plan->transfers}}, pace_).empty()) return false;
    // Otherwise each change of the list would add to the room that it takes.
    if (!holds_anywhere(kept_.communicator, kept_.channel, disk_.has_refused()))
      vacate(kept_, link, plan->before, plan->after);
    return true;
  }

  bool add_copies_on_one_site(const Link& link, const PartSurvey& parts, SpareRoom& room) const {
    std::vector<Transfer> transfers;
    for (const auto [part, supplier] : parts.lone) transfers.push_back({part, supplier, supplier});
    if (!take(room, parts, transfers)) return false;
    bool has_failed = false;
    for (const auto [part, supplier] : parts.lone) try {
        if (supplier == kept_.rank()) keep_anchor_twice(kept_, link.id, part, link.kind());
      } catch (const BrokenFile&) {
        has_failed = true;
      } catch (const Damage&) {
        has_failed = true;
      }
    return !holds_anywhere(kept_.communicator, kept_.channel, has_failed);
  }

  bool take(SpareRoom& room, const PartSurvey& parts, std::span<const Transfer> transfers) const {
    const std::uint64_t bytes = arriving_bytes(kept_, parts, transfers);
    return !holds_anywhere(kept_.communicator, kept_.channel, kept_.leads() && !room.take(bytes));
  }

  /// Those that a kill has left.
  void remove_drafts(const Link& link) const {
    if (!kept_.leads()) return;
    for (const Path& states : states_and_copies_in(kept_.folder, link.kind())) {
      const Path folder = states / link.id.name();
      for (const std::string& name : list_unless_broken(disk_, folder)) {
        if (writer_of_unfinished(name, link.id).value_or(kept_.epoch) < kept_.epoch)
          discard(disk_, folder / name);
      }
    }
  }

  /// Steps that build on the same state hold it by second names, so its new copies take their room once too.
  void share_files(const Link& link, const Path& previous) const {
    if (!kept_.leads()) return;
    for (const Path& states : states_and_copies_in({}, link.kind())) {
      const Path place = states / link.id.name();
      for (const PartName& name : parse_all<PartName>(list_unless_broken(disk_, kept_.folder / place)))
        replace_by_link(kept_.folder / place / name.name(), previous / place / name.name());
    }
  }

  void replace_by_link(const Path& file, const Path& same) const try {
    if (distrusted_.contains(same)) return;
    PartReader(disk_, same).verify();
    const Path draft = (Path(file) += writer_tag(kept_.epoch)) += unfinished_suffix;
    if (!disk_.link(same, draft)) return;
    disk_.rename(draft, file);
    discard(disk_, draft);  // It stays if both were one file already.
    disk_.sync_folder(file.parent_path());
  } catch (const Damage&) {      // The other step lacks it.
  } catch (const BrokenFile&) {  // The disk has noted it.
  }

  /// The file that stands in for one may have another name, or lie on another disk.
  void remove_damaged_files(const Link& link) const {
    for (const Path& states : states_and_copies_in(kept_.folder, link.kind())) {
      const Path folder = states / link.id.name();
      for (const PartName& name : parse_all<PartName>(list_unless_broken(kept_.disk, folder))) try {
          PartReader(kept_.disk, folder / name.name()).verify();
        } catch (const Damage& damage) {
          if (!damage.is_unread) discard(kept_.disk, damage.file);
        }
    }
  }

  const Context& kept_;
  LenientDisk& disk_;
  SearchPath folders_;
  Step step_;
  const std::set<Path>& distrusted_;
  RunObserver& observer_;
  SendingPace* pace_;
  bool has_met_damage_ = false;
};

struct NotedStep {
  Step step = 0;
  KeptCondition condition = KeptCondition::sound;
};

class KeptMending {
 public:
  KeptMending(const Context& context, SpareRoom room, const std::set<Path>& distrusted, RunObserver& observer,
              SendingPace* pace)
      : context_(context),
        room_(std::move(room)),
        distrusted_(distrusted),
        observer_(observer),
        pace_(pace),
        disk_(context.disk) {}

  /// Collective. The steps that have a folder on any disk, each with the worst of its notes.
  std::map<Step, KeptCondition> list_steps() {
    std::vector<NotedStep> own;
    if (context_.leads()) {
      notes_.emplace(context_.disk, context_.folder);
      for (const Step step : steps_with_kept_folders(disk_, context_.folder))
        own.push_back({step, notes_->of(step)});
      for (const Step step : notes_->steps()) forget_if_gone(step);
    }
    const auto unite = [](std::vector<NotedStep>& total, const std::vector<NotedStep>& other) {
      total.insert(total.end(), other.begin(), other.end());
      std::ranges::sort(
          total, {}, [](NotedStep each) { return std::pair(each.step, -static_cast<int>(each.condition)); });
      const auto is_same = [](NotedStep one, NotedStep other) { return one.step == other.step; };
      total.erase(std::unique(total.begin(), total.end(), is_same), total.end());
    };
    std::map<Step, KeptCondition> steps;
    for (const auto [step, condition] : reduce_lists(context_.communicator, context_.channel, own, unite))
      steps[step] = condition;
    return steps;
  }

  /// Collective. False if the step is incomplete.
  bool mend(Step step, KeptCondition noted, const std::optional<SavedCheckpoint>& newest, bool is_due) {
    const Step saved = newest ? newest->id.step : 0;
    KeptStep kept(lenient_context(kept_folder(context_.folder, step)), disk_, step, distrusted_, observer_,
                  pace_);
    Version version = kept.find_version();
    if (version.empty() && step == saved) {
      keep_anew(newest.value(), is_due);
      version = kept.find_version();
    }
    if (context_.leads()) throw_if_overtaken(context_);
    if (version.empty() && step > saved && noted == KeptCondition::incomplete) {
      kept.remove_all_but({});  // Its save was interrupted.
      if (context_.leads()) forget_if_gone(step);
      return false;
    }
    if (version.empty()) {
      conclude(step, KeptCondition::incomplete,
               step > saved ? "" : "is incomplete on these disks, so no branch can begin there");
      return false;
    }
    list_on_this_disk(step, version);
    const bool has_copies = kept.add_copies(version, room_, previous_);
    previous_ = kept_folder(context_.folder, step);
    const std::string refusal =
        any_text_of_all(context_.communicator, disk_.take_refusal(), context_.channel);
    if (has_copies && refusal.empty()) {
      kept.remove_all_but(version);
      conclude(step, KeptCondition::sound, "");
    } else {
      conclude(step, KeptCondition::lacks_copies,
               fmt::format("lacks copies, so a further fault can cost it: {}",
                           refusal.empty() ? "the disks have no room or no fit place for them" : refusal));
    }
    return true;
  }

 private:
  const Context& lenient_context(Path folder) {
    if (!lenient_) {
      lenient_.emplace(Context{context_.communicator,
                               disk_,
                               {},
                               context_.placement,
                               context_.epoch,
                               context_.model,
                               context_.sites,
                               context_.origin,
                               context_.label,
                               context_.id,
                               context_.keepers,
                               context_.ring});
      lenient_->sources_grow = context_.sources_grow;
      lenient_->channel = context_.channel;
    }
    lenient_->folder = std::move(folder);
    disk_.take_refusal();
    return *lenient_;
  }

  /// No power loss may bring a part of the folder back without its note.
  void forget_if_gone(Step step) {
    const Path folder = kept_folder(context_.folder, step);
    try {
      if (disk_.is_folder(folder)) return;
      if (disk_.is_folder(folder.parent_path())) disk_.sync_folder(folder.parent_path());
    } catch (const BrokenFile&) {
      return;
    }
    if (disk_.take_refusal().empty()) notes_->set(step, KeptCondition::sound);
  }

  /// The next saves would remove the files, so an error stops a run that was asked to keep them.
  void keep_anew(const SavedCheckpoint& newest, bool is_due) {
    if (context_.leads()) {
      throw_if_overtaken(context_);
      notes_->set(newest.id.step, KeptCondition::incomplete);
    }
    context_.communicator.barrier(context_.channel);
    try {
      keep_states(context_, newest);
    } catch (const DiskError&) {
      if (is_due) throw;
    }
    context_.communicator.barrier(context_.channel);
  }

  /// So that `status` tells of the step on a disk that gets none of its files.
  /// An interrupted keeping may also have left folders of its states whose names are not yet durable.
  void list_on_this_disk(Step step, const Version& version) try {
    if (!context_.leads()) return;
    const Path folder = kept_folder(context_.folder, step);
    if (context_.sites.count() > 1) disk_.make_folder(checkpoints_in(folder));
    std::set<Path> places = {checkpoints_in({})};
    for (const SurveyedState& state : version) {
      for (const Path& place : states_and_copies_in({}, state.link.kind())) {
        if (disk_.is_folder(folder / place)) places.insert(place);
      }
    }
    for (const Path& place : places) sync_kept_names(disk_, context_.folder, step, place);
  } catch (const BrokenFile&) {  // The disk has noted it.
  }

  void conclude(Step step, KeptCondition condition, const std::string& notice) {
    if (context_.leads()) notes_->set(step, condition);
    if (!notice.empty() && is_first_on_machine(context_.communicator))
      observer_.on_notice(fmt::format("the kept step {} {}", step, notice));
  }

  const Context& context_;
  SpareRoom room_;
  const std::set<Path>& distrusted_;
  RunObserver& observer_;
  SendingPace* pace_;
  LenientDisk disk_;
  std::optional<Context> lenient_;  // on `disk_`, and in the folder of the step at hand
  Path previous_;
  std::optional<KeptNotes> notes_;  // a leader's
};

}  // namespace

bool has_kept_folders(const Context& context) {
  LenientDisk disk(context.disk);
  return !steps_with_kept_folders(disk, context.folder).empty();
}

std::vector<Step> mend_kept_steps(const Context& context, const std::optional<SavedCheckpoint>& newest,
                                  Step keep_period, bool is_due, const std::set<Path>& distrusted,
                                  RunObserver& observer, SendingPace* pace) {
  KeptMending mending(context, SpareRoom(context, newest, keep_period), distrusted, observer, pace);
  std::map<Step, KeptCondition> steps = mending.list_steps();
  if (is_due) steps.emplace(newest.value().id.step, KeptCondition::incomplete);
  std::vector<Step> usable;
  for (const auto& [step, noted] : steps) {
    if (mending.mend(step, noted, newest, is_due)) usable.push_back(step);
  }
  if (!steps.empty()) context.communicator.barrier(context.channel);  // All disks now have their notes.
  return usable;
}

}  // namespace spikemux::checkpoint
