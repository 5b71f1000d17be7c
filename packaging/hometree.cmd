@echo off
rem The launcher of the portable archive on Windows. It needs Java in JAVA_HOME or on PATH.
setlocal DisableDelayedExpansion
set "HOMETREE_LAUNCHER=%~f0"
set "library=%~dp0..\lib"
set "java=java"
if defined JAVA_HOME set "java=%JAVA_HOME%\bin\java"
rem cmd.exe would otherwise prefer a java.exe in the working directory.
set "NoDefaultCurrentDirectoryInExePath=1"

set "profile=client"
if "%~1"=="serve" set "profile=server"
if not "%~1"=="--home" goto start_jvm
if "%~3"=="serve" set "profile=server"

:start_jvm
rem Java before version 25 refuses these options, which have no other effect here.
set "version_check=-XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching"
set options=%version_check% "@%library%\jvm\common.options" "@%library%\jvm\%profile%.options" "@%library%\jvm\%profile%-gc.options"
if "%profile%"=="server" set options=%options% "@%library%\jvm\device.options"
if "%PROCESSOR_ARCHITECTURE%"=="AMD64" set options=%options% "@%library%\jvm\x86.options"
if "%~1"=="put" set options=%options% "@%library%\jvm\hashing.options"
if "%~1"=="backup" set options=%options% "@%library%\jvm\hashing.options"
if defined HOMETREE_SERVICE goto start_service
"%java%.exe" %options% %HOMETREE_JAVA_OPTS% -cp "%library%\app\*" hometree.cli.command.Main %*
if %ERRORLEVEL% neq 1 if %ERRORLEVEL% neq 9009 exit /b %ERRORLEVEL%
rem The message of a missing or older Java does not name the required version.
"%java%.exe" %version_check% %HOMETREE_JAVA_OPTS% -version >nul 2>&1
if errorlevel 1 echo hometree: Java does not start: install JDK 25 or newer from https://adoptium.net, and check JAVA_HOME and HOMETREE_JAVA_OPTS>&2
exit /b 1

:start_service
start "" "%java%w.exe" %options% %HOMETREE_JAVA_OPTS% -cp "%library%\app\*" hometree.cli.command.Main %*
