// The names that a run takes in its folder. It removes and replaces nothing else.
#pragma once

#include <array>
#include <string_view>

#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// See conversion/earlier_report.hpp.
inline constexpr std::string_view earlier_report_name = "report.json.earlier";

inline constexpr const char* answers_name = "answers.log";
inline constexpr const char* spare_answers_name = "answers.log.spare";
inline constexpr const char* copied_answers_name = "answers.log.copy";
inline constexpr std::array answers_names = {answers_name, spare_answers_name, copied_answers_name};
inline constexpr const char* log_seal_name = "changes.seal";
inline constexpr const char* answers_seal_name = "answers.seal";
inline constexpr const char* copied_answers_seal_name = "answers-copy.seal";
/// A recovery may go back to any of three checkpoints.
inline constexpr std::array log_summary_names = {"changes.summary-0", "changes.summary-1",
                                                 "changes.summary-2"};

/// Whether `name` is a decimal number between `prefix` and `suffix`.
bool is_numbered(std::string_view name, std::string_view prefix, std::string_view suffix = {});

/// For a file that replace_file() has left unfinished, the name that it was to get. Otherwise `name`.
std::string_view final_name(std::string_view name);

/// Whether a run may have written a file or folder of this name into its copy of the model.
bool belongs_to_model_copy(std::string_view name);
bool is_draft_of_log(std::string_view name);

inline constexpr std::array own_folders = {"checkpoints", "record", "model", "status", "rendezvous"};

/// For a name in the run's folder itself: whether it is one of the run's folders, or of its lasting files, or
/// of use only while processes live.
bool is_own_folder(std::string_view name);
bool is_own_file(std::string_view name);
bool is_transient_name(std::string_view name);

/// For a name at any depth in checkpoints/, record/ or model/: whether a run may have written it.
bool is_stored_name(std::string_view name);

/// For a name in checkpoints/.
bool is_probe(std::string_view name);

/// Whether the folder itself has a checkpoint, segment or mark. Their names tell, however damaged they are.
bool has_stored_files(const Path& folder);

/// Throws InputError if a command could not work in `folder` without replacing what no run has made. A folder
/// that is half made, or has lost some of a run's files, passes.
void refuse_foreign_names(const Path& folder);

/// Whether a command has ever entered the folder.
bool is_locked_folder(const Path& folder);

}  // namespace spikemux::launch
