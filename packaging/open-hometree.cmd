@echo off
rem For a double click in Explorer. The window stays open to show an error.
call "%~dp0bin\hometree.cmd" open || pause
